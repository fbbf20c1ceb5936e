# The ALERTS series of a sender were not awaited

- **Found by:** a model's independent test.
- **How it showed:** `absent_over_time(ALERTS{alertname="Watchdog"}[30s])`, over the series that a remote Prometheus writes, paged at once when that sender paused for a minute.
- **Cause:** Every gap of a selector with the name `ALERTS` counted as timed out, because the markers of the local rules say when to wait.
- **First fix:** That applies only if a rule of the set can have a matching alert. If one can, the start [waits for the gap](deferred-alert-leaves-alerts-series.md), for up to the lateness window.
- **What that broke:** A model's independent test forwarded a Watchdog from a Prometheus that then died, beside a local rule of that name. The page of `absent_over_time` waited for the lateness window (A2), because a gap does not say whether a rule or a sender wrote its series.
- **Second fix:** The rule's node knows. Its reply to a reader now lists the active alerts whose steps it holds, among those that the reader selects. A gap holds a start beyond the usual 90 s only if the row can read such an alert, or if that node has not answered. The timers of these gaps survive a failover.
- **Rejected:** Telling a sender by timestamps off the rule's grid: vmalert aligns its steps too, and corrections move those of a rule. The rule's marker of held steps: it has no labels, so any dead host would delay the page.
- **Tests:** "the ALERTS of a sender are awaited like its other series" and the three scenarios after it, in `internal/rules/alerting/testdata/readers.txt`.
- **Cost:** Two optional fields in the reply of `rules.written-steps.v2`, and one in its request, from cluster version 7. Until then the long wait remains for a rule on another node. A reader without common labels now makes that call too, once a pane.
- **Third fix:** Beside a rule of the same name, a sender's lag still held only the ends, and the starts that its absence can cause. So its last sample completed the `for` of a reader. Any overdue series of `ALERTS` now holds a start that needs it, for the usual 90 s. A rule's own series are overdue only while it waits or fails, apart from its query offset. See "the last ALERTS sample of a lagging sender completes no for, also if a rule has the same name" and the two scenarios after it.
