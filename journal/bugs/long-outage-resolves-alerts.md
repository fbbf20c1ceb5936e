# Alertmanager resolved every alert after an hour of outage

- **Found by:** a developer's reading, KB12.
- **Showed:** A firing alert is valid for an hour, and a node without a coordinator, or without a rule's state, sends none.
- **Cause:** Such a node cannot know whether another has ended the alert.
- **Fix:** Alertmanager knows. After 20 minutes without a new pane, a node whose own alert fires lists Alertmanager's alerts every 5 minutes, and renews those of its rules that nobody has sent for 20 minutes. It stops after 24 hours. Rules without a selector are dead man's switches, and still expire.
- **Second fix:** A survivor that evaluated no rule raised no alert of its own, and so renewed none. The proof below does not cover that case, and with fewer rule shards than nodes, the loss of a majority could page nobody. Now every member of a cluster with rules raises the alert, unless it is being removed. `TestSurvivorWithoutRulesReportsTheOutage` covers it.
- **Limit:** an outage of all nodes. With no sender, only the validity decides, and Alertmanager cannot tell an outage from a cluster that is gone. A validity of 24 hours was rejected: it would delay every heartbeat alert that reads a series, and keep each lost end firing, for that long.
- **Proof:** Only the `endsAt` of the last request decides. In one history, all nodes stop and return after that time, and the alert should have kept firing. In the other they never return, and it should end. The last request is the same in both, so a finite `endsAt` fails the first, and an infinite one the second. A model that did not write this proof checked it.
- **Test:** `TestSurvivingNodeRenewsTheAlertsThatNobodyResends`, with a simulated clock. In one run with Alertmanager 0.25 and two of three nodes stopped, all six alerts were renewed after 25 minutes, and `Watchdog` was not. The limit is `TestFiringAlertIsValidForAnHour`.
- **Cost:** In such an outage each node reads all of Alertmanager's alerts every 5 minutes, which a proxy must allow. A heartbeat alert that reads a series stays firing, beside the node's own alert.

## The renewals were replaced

- **Found by:** a model's review of the stated limits. The proof needs alerts to end if the cluster never returns, which no promise demands, while A1 forbids the false ends.
- **Fix:** An alert of a rule with a selector is valid for 24 hours, the longest outage whose steps are caught up. That covers what the renewals did, also with no node running, so they are deleted.
- **The lost ends** that had spoken against it, such as those of a cluster that a restore replaces, are handled the other way round. After each hour in which a node has seen the watermark advance at every minute, it ends the listed alerts of its current rules that nobody has sent for an hour. The external labels must have its values.
- **Tests:** `TestFiringAlertOutlastsTwoHoursWithoutAnyNode` in `test/rules`, which restores the deleted expected failure; `TestOnlyADeadMansSwitchExpiresInAnOutageOfADay`; `TestWorkingClusterEndsTheAlertsThatNobodyResends`.
- **Cost:** A heartbeat alert that reads a series outlives the cluster by 24 hours instead of one. So do the alerts of a cluster that is shut down for good, and those in an Alertmanager that is removed from the list. Each node lists Alertmanager's alerts once an hour.
- **What remains:** An outage of over 24 hours; `TestOutageOfOverADayResolvesAlertsAndDropsChanges` is the expected failure. A longer validity would keep the alerts of a cluster that is shut down firing for as long.

## A bound of 30 days was tried

With `MaxBacklog` at 30 days, the scenario of a firing 26 hours before the end of an outage passed, and so did the validity and the delivery after 25 hours. It was not kept:

- It only moves the bound, and the alerts of a cluster that is shut down, of a removed Alertmanager, and each heartbeat that reads a series would fire for a month.
- A rule sends its present alerts only after all missed steps. In a simulated outage of 7 days, one rule needed 1,680 commits before the page of a present firing, against 240 for one day. Real nodes were not measured.
- The same constant bounds the leases of restores and deletions, and the search for unstored points.

A fix has to evaluate the present steps first, and the old ones afterwards.
