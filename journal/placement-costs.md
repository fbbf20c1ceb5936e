# Pricing and changing placement

Runs are three local nodes with 1,500 hosts and 1,000 panels, on a machine shared with other work.

## Upkeep depends on the metric, not on the window

The first formula charged per sample of the window, and was calibrated per expression. Its predictions were within 25% for a quarter of the summaries. The measurements showed why: for `http_request_duration_seconds_bucket`, 207,720 series cost 24 ms a pane with a window of 1 minute and 27 ms with 1 hour. But a series cost about 0.14 µs there and 1.3 µs in `node_netstat_Tcp_RetransSegs`, which has one series per host and few summaries to share its scan. The formula now ignores the window, and is calibrated per metric by a geometric mean. Bytes were within 25% for 96% from the start, because a probe counts the groups.

Sizes come from evaluating one step rather than from the index, since that also covers joins and thresholds. Probes took 1.0 s of CPU in the first minute at 300 hosts. An index-only estimate was not built.

## Rules get no summaries of their own

At first, rule reads were demands like any other, and the planner maintained threshold-free per-host rows for them. A profile at full size showed 2 to 3 µs per row and pane, against about 1 ns per row for the rebuilt threshold. A rule's rebuild already runs the code of a pane close.

## Warm-ups starved

Warm-ups had the lowest priority, as nothing waits for them. On a saturated machine, a switch from `rebuild-all` to `maintain-all` warmed 9 of about 1,090 summaries in 50 s: they queued behind the rebuilds that they would have ended, which is the state of an incident. With warm-ups alternating with rebuilds, all 1,075 were warm after 15 s. The load average differed (about 200 and 140), so the runs show the effect but not its size.

## Hysteresis against the bound

A margin of 20% each way and 10 minutes to repay a warm-up gave no flips in the simulation, but left the plan 47% above the bound with ample memory, and 7 to 8% in a real run. The exact summaries are built first, before probes have sized the shared ones, and a warm-up costs as much as 30 to 100 panes, so sharing never repaid it. With 10%, one hour, and a 2% threshold on whole plans, the simulation is 2.5% above the bound, also with no flips. Members are priced by the calibrated formula, within 1.5 times their measurement, so that noise does not replace the unlucky ones.

## Distributing the plan

Each write goes to every node. With 2,000 summaries and 4 replaced per write, the whole plan is 14,568 bytes and a write of base or delta averages 1,588. Sharding the plan over documents would write less, but a node could then see an addition before the removal that makes memory for it, and demote the newcomer.

## Second owners

Every summary whose rebuild misses the latency target would qualify, and that is nearly all of the upkeep, which a second owner doubles. They are capped at a quarter more. The cap is a judgment, not a measured optimum.

## Cold start at full size

With 60,000 hosts and all 4,000 panels first seen at once, 127 of 848 summaries were warm after two minutes. The plan's status showed four faults of the planner:

- The most valuable summaries were on a grid of 1,984 panes, chosen to cover the few dashboards with a 2-minute step. That grid is now offered only to a summary that is warm.
- Memory within the budget was free, and the plan took 4.0 GB. It now has a price.
- Probes took 344 CPU-seconds, against 480 for all warm-ups: one step of 7 million series is mostly the binding of their labels. Large probes now read 6 of 64 partitions.
- There were 5,835 flips, as prices moved with the overload, and some canceled running warm-ups. Begun work is now held while there is a backlog.

These changes were made together, and were not measured one by one.

## Packing

On the corpus mix with 7.6 MiB per node, the solver was 0.4% above the bound for a pooled budget, but the running plan 21%, with 17.8 of 21.7 usable MiB filled. My explanation is that small summaries stayed on their nodes and left no gap for a large one. Large summaries are now assigned first. A unit test covers that case; the corpus run was not repeated.
