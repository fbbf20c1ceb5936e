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
