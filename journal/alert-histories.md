# Random histories of alerts on real nodes

`test/faults` compares notifications with a recomputation under many faults, but its fleet has no pod churn and no dead host, and its rules never change. The simulated histories of `internal/rules/alerting` have those, on one node that publishes epochs until nothing changes.

`TestRandomHistories` in `test/rules` runs three nodes and a real Alertmanager, with steps of 5 s:

| Part | What varies with the seed |
|---|---|
| Nine hosts | Their values, and when each replaces its pod. Two lag by up to 2 minutes, and one dies without stale markers |
| Twelve alert rules | Nothing. They have `for`, aggregates, recorded names, `absent_over_time`, and readers of `ALERTS` two deep |
| Edits | Reloads rename the group or change the thresholds, also of a recording rule. No integer value lies between the thresholds, so the recomputation needs no time of a reload |
| Faults | One node or all three are killed for up to 45 s |

Every start and end must be one that Prometheus's engine gives over the final samples, with its true time, and none may be missing, except those that need the repeated last samples of the dead host.
`-max-page-delay 45s` also bounds each delay beyond the documented waits; that is off by default, since CI starves its tests. `-history-seeds` and `-history-duration` give more and longer runs.

Sixteen histories of 1 to 4 minutes, with 3,976 required transitions, had no false and no missed one. The first bound on the delays was wrong twice, each time for rules over the pods:

- A series that ends during a fault is awaited for 90 s, so with pod churn every kill of a node delays those alerts. That conflicts with A4. Without the wait, a successor in a retry would give a false page, against A1.
- So is a series whose stale marker is late, which is a [known issue](../docs/known-issues.md#alerts).

Not covered: groups of 50 series or more, edits that change a result, the ruler API, and pauses or cuts of nodes.

## The review of that bound

A model that had not written the test recorded 12 further histories of 3 minutes on release 60c1749, with 3,980 transitions, and compared each delay with a narrower bound. That allows 90 s only from a stale marker of the alert's own series or group, which lies in a fault or has arrived after its pane was published. It allows an outage only if that began before the notification was overdue.

- No transition exceeded it by more than 22 s, and none with one of those two waits by more than 6 s. So neither widening hid another delay in these runs.
- The test's own bound is over 30 s looser for 1,649 of them. Any fault that ends before a notification excuses it, and so does any earlier lag of a host. It would miss a regression of that size.
- The second wait is wider than its known issue said. It needs no last scrape: these hosts have no `up`, and then any late marker holds their aggregates, although they are current again. In a scenario, the page was 6 steps late without `up`, and in time with it. `known.txt` has it now.

## The end of a silent host's alert

An earlier independent script demanded that end within 180 s, which [no system can give](bugs/limits-of-waiting.md) together with A2. `TestAlertOfASilentHostEndsAfterTheLatenessWindowWithItsTrueTime` replaces it, on a real node.
Two hosts fall silent while they fire. One never returns, and its end has the true time and comes after the lateness window. The other is over 6 minutes late, and its alert never resolves.
