# A series that arrives at half speed starts and ends alerts falsely

- **Found by:** a model's independent checker, in five of five runs of one seed; two were of release 60c1749.
- **State:** These are two bugs. The false end is fixed. The false start is open, after one attempt.
- **Shows as:** One series with an interval of 60 s is sent at half the clock's rate until it is 150 s behind, while the other series of its host have their own delays. `count_over_time(load[2m]) < 2` with a `for` of 30 s starts falsely, and `delta(load[2m]) < -1.013` ends 60 s too early and starts again.

## The false end

- **Cause:** The samples arrive 120 s apart, so the wait times out after 90 s, and the steps are confirmed as inactive. The next sample reveals a firing in them, and renews the wait from the sample after it. The recomputation asked whether a step is held only if its status changed. The step that ended the revealed firing was inactive before and after, so the end was sent although that step lacked a sample. A backlog that arrives in parts after 90 s of silence did the same at any interval.
- **Also:** If the held step did change, the whole recomputation was postponed. That delayed the page of the revealed firing until the series had caught up, and by 7.5 minutes in a scenario in which it stayed silent.
- **Wrong guess:** The first scenario passed. An alert that the timeline does not remember has no confirmed steps, and so waits correctly. Both effects need an earlier activity of the same alert within the lateness window.
- **Fix:** If a revealed firing reaches a held step, and the alert was confirmed as inactive from its start on, the confirmation goes back to the previous step. That is the state of an alert without an earlier activity, so no format changes. The start is sent at once.
- **A first version** went back only at a step that ends the firing. A reader of that `ALERTS` then postponed its own recomputation, and paged 6 minutes later than before.
- **Comparison:** 48 scenarios combined four expressions, `for`, `keep_firing_for`, a reader, and a sender that stays behind, catches up, stays silent or meets restarts. With the fix, each has exactly the notifications that it has without the earlier firing. No first page is later than before, and the alert's own is earlier in 40. One had sent 18 notifications instead of 4.
- **Real nodes:** The checker's run of that seed has two false ends and two false starts before the fix, and only the two starts with it, among 621 firings. Its other four tenants have no violation with the fix. A run of 307 random rules with a restart has no violation, before or after.
- **Limit, from reading:** If the alert was confirmed as active within or after the recomputed firing, the confirmation stays, since points and notifications depend on it. A firing that late samples only lengthen can so still end too early.
- **Cost:** Such an end waits as any other does: for the rest of the lateness window if the series never returns.
- **Tests:** The last six scenarios of `corrections.txt`. Five fail without the fix, and the other shows that a notified end is not revoked. `TestResumedWaitsGiveTheStateOfPrometheusAndNotifyEveryFiring` compares 300 random histories with Prometheus.

## The false start

- **Cause:** The timeout of a series that is over an interval behind begins when its last sample arrives. The next one comes 120 s later, and silent inputs hold a start for only 90 s.
- **Attempt:** When a sample of an overdue series arrives, the timeout began one interval later, as it does for a current series. The false start was gone. But the page for a host that lags and then dies came one interval later: after 105 s of silence instead of 90 s at an interval of 15 s, and after 150 s at one of 60 s. Three existing scenarios paged 15 s late, among them "series that end in turn add no delay". It was not kept.
- **Why it stays:** 90 s after a sample has arrived, the slow series and a dead one have the same history, and the dead one's page is due. This is the first case of [what waiting cannot fix](limits-of-waiting.md). The alert ends once the sample arrives.
- **Test:** The scenario "a series with an interval of a minute that arrives at half speed times out between two samples" in `known.txt` is an expected failure.
