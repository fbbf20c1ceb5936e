# Lookups and revisions at full size

## The problem

On Kubernetes with 60,000 hosts, release 3be9870 took 494 CPU-seconds in a steady minute. By its profile, the final operators of rules took 69, of which `label_replace` took 50, and
the search for gaps 22. Two of the three nodes applied no step within 2 s. A tenth of the hosts shows a fortieth of that `label_replace`.

**Wrong guess:** that a recording rule was stored too often. Storing counted 0 in that minute. The cause was a [lookup](overdue-inputs.md#labels-that-joins-add): for each of 53 rules of one
namespace, it relabeled the pods of the whole fleet. It lacked the rule's matchers, and its scope was the label that the relabeling writes, so the engine could not apply it.

## Changes

| Change | Why | Evidence |
|---|---|---|
| A lookup gets the selector's matchers of the matched labels, and a scope that its operand preserves | It reads one namespace | At 6,000 hosts, lookups with that text take 32 ms a minute. Alone, it did not lower that size's total |
| A rule without alerts or readers makes no lookup | 11 of the 53 rules had an alert | With the next row, final operators fell from 3.3 to 1.1 CPU-seconds a minute at 6,000 hosts |
| The revisions of a batch share equal subtrees | Eight rules differed in a factor of their threshold, and each joined all pods again | 823 to 328 ms of elapsed time a minute |
| A revision of all rows runs on the rule's nodes of the graph | Those have its labels bound | 742 to 130 ms of elapsed time a minute, for the rules by workload |
| All selectors of a metric count their groups at one pane, and a large group is not counted again for one stalled series | Each counted at its own first gap, so a metric's labels were read at most panes | Counting took 6.4 of the 22 s; its gain was not measured alone |

Those are single runs on one node of a shared machine, with 800 rules and no panels.

A rule without lookups still needs its timeouts, or its first alert would wait 90 s for a hole that had timed out. So it keeps them for the groups of its series' own labels, and the exact groups inherit them.

## Together

One node with 8,000 hosts, 800 rules and no panels, 120 s. Both builds ran at once on four shared cores, with three seeds. They differ only in these changes, and in the probe for [ended series](bugs/returning-series-is-not-awaited.md).

| | Before | After |
|---|---|---|
| CPU-seconds of rules, by the profile | 29.2, 30.1, 31.1 | 23.9, 23.0, 22.2 |
| Of those, final operators | 6.1, 7.0, 7.7 | 1.6, 2.0, 2.0 |
| GB allocated by the node | 7.3, 8.4, 8.2 | 6.1, 6.7, 6.2 |

At full size, one steady minute of each build, on a busy machine. The later build has other changes too, among them a faster `label_replace`.

| | 3be9870 | After |
|---|---|---|
| CPU-seconds of the rules' final operators | 69.1 | 4.3 |
| CPU-seconds of the search for gaps in the partitions | 19.6 | 14.1 |
| Counted seconds of overdue inputs | 32.5 | 15.1 |
| Counted seconds of alerts | 36.0 | 31.4 |
| Steps applied within 2 s, % | 42 | 49 |

The goal of 2 s is not met. Two of the four panes took over 3 s on all nodes. Writes and queries were slow in the same intervals, so the machine may explain that. The other suspect is a late scrape
of kube-state-metrics: its revision by `cluster` binds and joins all pods of that cluster again, in one goroutine, and every rule of the batch waits. Revising all rows on the graph
would be faster there, but nothing tells the evaluator how much of a rule a scope covers.

## Not built

| Option | Why not |
|---|---|
| Track only the series of existing alerts | About a million of 12 million series, but read for the whole window, and with timeouts that the partitions would have to derive. I estimate 10 of 494 CPU-seconds, for a second protocol beside the present one |
| Skip the metrics of rules without alerts | The largest metrics all had an alert |
| Revise rules without alerts at every other pane | It delays revealed pages, for about 5% of the rules' cost |

## Pages under faults

Three nodes with 3,000 hosts and 400 rules on four shared cores, one run each. The probe is an aggregate of the whole fleet.

| Longest time from step to page, s | Kill | Rolling restart |
|---|---|---|
| No late or reordered scrapes | 3.7 | 7.6 |
| The usual 0.1% and 2% | Over 85 | Over 74 |

The second row is [a limit](bugs/limits-of-waiting.md): one overdue series of 3,000 held the probe, because its gap began during the fault.

## A first alert inherits the timeouts of other groups

Found by a model's independent test. The timeouts without joined labels are shared by all groups, so a lagging series of another group renews that of a silent one.
In the last scenario of `waiting.txt`, with `load{instance="a"}` ended at step 4 and `load{instance="c"}` at 5 with a lag of 3 steps, the start of step 8 is sent at step 14.
With the lookups, or without that lag, it is sent at step 11. The renewals end with the first row, so the start is still held for at most 90 s (A2).
