# The notifier

## Problem

Delivery shared the evaluator's state and mutex, and had six known issues. Three mechanisms each covered a part of one: half a second between a late start and its end, a delay of 5 s for late warnings, and longer resends of ends after a drop. All three are deleted.

## Outboxes

A rule has an ordered log of changes, with one cursor for each Alertmanager. The evaluator saves the log with its state, and releases it after the commit. The saved form did not change.

The notifier asks the evaluator for the firing alerts when it resends them. A copy of its own would need an update for every value at every step. It reads the alerts first and the log second, so an alert that changes in between has an unsent change, and is omitted.

## Late starts

Alertmanager counts `group_wait` from `startsAt`, and pages only what fires when it flushes a group.

| Option | Result |
|---|---|
| True times | A second wave [never pages](bugs/late-alert-never-pages.md), and [nothing is inhibited](bugs/late-start-is-not-inhibited.md) |
| The present `startsAt`, and hold the end in the log | Rejected on paper. The end blocks the rule's later changes. If they pass it, the saved cursor must stay before it, and a takeover repeats minutes of finished firings as new late ones |
| The present `startsAt`, and an end with a future `endsAt` | Rejected from the source of Alertmanager 0.34: it merges overlapping alerts and keeps the later `endsAt`, which is the start's hour of validity |
| The present `startsAt`; the end at once; then the alert again with a future `endsAt` (chosen) | No change waits, and Alertmanager ends the alert even if every node has stopped |

- A start is late from 25 s on, which leaves 5 s of the default `group_wait` for the starts of other nodes.
- A firing outlasts its end by at most 10 minutes, twice the default `group_interval`. Without the bound, the catch-up of a long outage would show, and inhibit with, hours of a condition that is over.
- The firings of one alert overlap, and the latest deadline holds. So the backlog of an alert that flaps drains at one request per change.
- The first Alertmanager that acknowledges a change decides its times for all. With times of its own, one that returned from a failure would page again for everything that its peers had finished. At first that decision did not survive a takeover: with two clustered Alertmanagers, one failing, the next evaluator shifted the old starts again, and some alerts then kept that `startsAt` for all later firings. It now follows from the saved cursors, and needs no saved field.
- A request has each alert at most once, so nothing depends on the order within it.

The costs: a late start now waits `group_wait`, as a prompt one does, and a late firing that is shorter than that pages nobody, as a prompt one does not. Between the two requests of a late end, the alert is resolved for one round trip. A receiver other than Alertmanager must read the annotations for the true times.

| With Alertmanager 0.25, one run each | Before | After |
|---|---|---|
| Two waves of five alerts in an outage of 2 minutes | Only the first wave | All ten |
| An alert that recurs in an outage | No page | Pages |
| Eight alerts, and one that inhibits them by name, after a node's loss | The inhibited ones page | Only the inhibiting one |

## Refusals

With status 400, Alertmanager has taken the valid alerts, and the whole request was counted as refused. Its reply joins the errors, and names no alert. A proxy's 400 means that none was taken.

So a refused request is repeated in halves, and only an alert that is refused alone is dropped. The limit belongs to the rule, whose alerts then travel alone. With the earlier limit per lane, a rule with only invalid alerts would have reduced all rules of its lane to one alert per request. Such a rule still costs one request per alert and minute.

## Speed

`BenchmarkDelivery` sends 1,000 changes of one rule in 36 to 49 ms, and 100,000 in 1.9 to 2.2 s, in three runs on four heavily shared cores. That includes the receiver's decoding, and no template. The earlier code was not measured.

## See also

[A failing Alertmanager](bugs/failing-alertmanager-misses-changes.md), [rules with equal alerts](bugs/split-rule-flaps-in-alertmanager.md), [a minority](bugs/minority-resends-no-alerts.md) and [an outage of all nodes](bugs/long-outage-resolves-alerts.md).
