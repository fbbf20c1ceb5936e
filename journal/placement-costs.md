# Pricing and changing placement

[stable-plans.md](stable-plans.md) continues this entry, and replaces its hysteresis and its limits on second owners.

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

On the corpus mix with 7.6 MiB per node, the solver was 0.4% above the bound for a pooled budget, but the running plan 21%, with 17.8 of 21.7 usable MiB filled. My explanation is that small summaries stayed on their nodes and left no gap for a large one. Large summaries are now assigned first. A unit test covers that case. A later run, which also had the changes below, was 1.0% above the bound with 22.0 MiB filled.

## Wide summaries

At 60,000 hosts, warm-ups took over 6 minutes. A histogram of 8.7 million series had 62 summaries, of which the fleet-wide ones took 14 to 86 CPU-seconds each, because groupings were united only in pairs and within one window. A summary of 36,000 groups took about three times the warm-up and four times the upkeep of one of 500, which the formulas missed: a group has a cell in each partition.

The changes are "Plan wide summaries for large metrics and price expensive warm-ups" (8a90580) and "Price groups by their partial cells and limit second owners" (90ee2ff). I compared them in a simulation that is not committed: the planner alone, the load generator's 4,000 panels with two seeds, true series and group counts, 8 cores for warm-ups, 10 minutes. **Its CPU times are the new formulas, which favors the new planner.**

| Planner | Fleet-wide histogram summaries | Warm-up CPU-seconds | Of those, for summaries that were dropped | Rebuild CPU-seconds after the first minute | Upkeep, cores |
|---|---|---|---|---|---|
| Before | 36, 31 | 1,862, 1,491 | 592, 395 | 6,154, 2,977 | 1.81, 1.70 |
| After | 26, 24 | 1,277, 1,131 | 169, 174 | 2,973, 2,048 | 1.37, 1.34 |
| After, with 10 minutes instead of 5 to repay an expensive warm-up | 24, 22 | 1,283, 1,150 | 160, 180 | 3,178, 2,280 | 1.32, 1.28 |
| After, without unions in pairs | 24, 22 | 1,372, 1,167 | 206, 160 | 4,588, 3,084 | 1.37, 1.31 |
| After, with the covering grid only for warm summaries | 28, 25 | 1,270, 1,132 | 147, 173 | 2,742, 2,101 | 1.48, 1.41 |
| After, with expensive warm-ups deferred up to 20 s for the probes of wide summaries (not committed) | 26, 24 | 1,300, 1,185 | 190, 208 | 3,215, 2,410 | 1.38, 1.37 |

Wrong guesses:

- That two summaries per window would do. Dashboards with steps of 30 s to 2 minutes keep grids of their own, since a warm-up costs in proportion to its panes.
- That lifted summaries would replace the per-service ones. Their number rose, from 794 and 711 to 893 and 871: the panels name a fraction of the services, and a lifted summary by handler pays for 36,000 groups.

## Sizes after a restart

A new coordinator priced inherited summaries at zero and did not count them as a backlog. Sizes are now a third document, so the format of the plan is unchanged. A unit test covers it; it was not measured at full size.

## Predicting CPU

On a steady run at load averages of 38 to 123, the corrected formula was within 25% for 51% of 236 summaries. I guessed that calibrating per shape would help, and tested it on that run's figures: for the 135 summaries that had a sibling in another window, the siblings' geometric mean was within 25% for 48%, and the formula for 50%. It was not built. Summaries of equal size and shape measured from 139 to 367 microcores, so the measurement, elapsed time of a shared scan, limits any formula. A run at a load average of 14 was no better (46%), so I suspect the division of the scan more than the machine.

Empty summaries report no bytes, and skewed the calibration of their family: 2,250 bytes were predicted for a summary of 355,968. They are now excluded. The corpus mix was within 25% for 85% before and 84% after: 45 of its 335 summaries are empty, and each is predicted to have one group.

## Flips on a steady workload

With `--query-seed 7` and 267 summaries, nothing flipped for 6 minutes while the plan drifted from 0.7% to 2.2% above the bound. The load average then rose from 14 to 79, and three plans flipped 80 summaries, which ended 0.2% above the bound. My explanation is that the drift crossed the 2% threshold on whole plans. A threshold of 3.5% would still be within the 5% target, but was not tried.
