# A short firing hid the long one that late samples revealed

- **Found by:** a model's independent test, with a real Alertmanager.
- **How it showed:** An aggregate fired for one step, which is under `group_wait`. A backlog then showed that it had fired for the 2 minutes around that step. Nothing more was sent, and nobody was paged.
- **Cause:** A recomputed firing that overlapped a notified one counted as paged. Alertmanager pages only what is firing when it flushes a group. The same held for a firing whose start moved back just after its notification: it stayed in Alertmanager only for its remaining steps.
- **Fix:** A firing is sent again if it is longer than each notified one that it overlaps, unless one of those lasted 330 s, the sum of the default `group_wait` and `group_interval`. It then fires for its true duration, as any late start does.
- **Rejected:** A threshold of `group_wait` alone, or a least factor of growth. A group that exists is flushed only every `group_interval`, so both leave firings without a page. A repeated page is the lesser error.
- **Tests:** the last three scenarios of `internal/rules/alerting/testdata/corrections.txt`, and `TestCorrections`. Two scenarios had expected no notification for a lengthened firing.
- **Cost:** A firing of under 5.5 minutes that has paged, and that late samples lengthen, can page again.

## The resent end

- **How it showed:** The original case still paged in only 1 of 6 runs, and later in 2 of 3 on release 518354f.
- **Cause:** The end of the short firing was resent every minute, and each resend makes Alertmanager create and flush its group, which then stays for up to 30 s. A start that joins it waits for `group_interval`, and a shorter firing never pages. Posting a resolved alert and then its start to Alertmanager 0.25 shows that. Prometheus resends ends too, but without the delay there would have been none.
- **Fix:** A resent end is only of use to an Alertmanager that has restarted, or that still has the alert. Within 10 s before a resend, the node reads Alertmanager's start time and its alerts of those names, and omits the other ends. If either request fails, all are resent.
- **Rejected:** Keeping a repeated firing for a `group_interval`: it would outlast its own inhibitor, and inhibit later alerts. Omitting the ends of short firings without asking: the resends also repair an end that Alertmanager's clock took for a future one.
- **Test:** `TestEndIsResentOnlyToAnAlertmanagerThatCanLackIt`.
- **Cost:** Up to two `GET` requests every 5 s from a node whose rules have ended an alert in the last 15 minutes.

## The group of the short firing

- **How it showed:** That group stays for up to 30 s after its first flush. With Alertmanager 0.25 and a `group_interval` of 150 s, none of four firings of a minute paged that were sent again 45 s after the start of their short ones. Three that were sent after 60 or 75 s did.
- **Fix:** A late start that precedes the end of the alert's previous firing keeps the times of that one. If the `group_wait` of its route shows that the previous one can have been flushed without a page, and that the group can still have existed, the firing lasts for `group_interval`. The node asks Alertmanager once, after `group_wait`, and extends no alert that is inhibited or silenced then. That answers the first objection above. A prompt alert that the extension inhibits is extended in turn, as for any late inhibitor. In the same case all seven paged, the four at the next flush, and seven others with an inhibitor did not.
- **Rejected:** Holding the start for those 30 s, which would hold the later changes of its rule too.
- **A bug of the first version:** One check served all Alertmanagers. A receiver that lists no alerts made it first, and nothing was extended. Each has its own check now.
- **Test:** `TestRepeatedFiringLastsUntilTheNextFlushOfItsGroup`.
- **Cost:** The page is up to `group_interval` late. If the group was gone already, the firing is extended for nothing, and inhibits for that long. Such a start causes a `GET` of the status every 5 s for `group_wait`, and one list of alerts.
- **What remains, from reading the code:** The times are not saved, so a failover within that `group_wait` loses the extension. There is none for a `group_interval` of 20 minutes or more, or if a proxy refuses the `GET`s.

A model's independent test of the extension showed its cost with a real Alertmanager. The lengthened firing had paged in a new group, and was extended anyway. An alert that it inhibits, and that started 135 s after its true end, paged after 185 s instead of 35 s, with a `group_interval` of 150 s. The extension stays, since a late page is less harmful than a missed one.
