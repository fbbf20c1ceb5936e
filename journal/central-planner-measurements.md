# Measurements of the central planner

These describe the design that [tiles.md](tiles.md) replaced.

Three nodes with `GOMAXPROCS=4` on one shared AMD EPYC virtual machine of 32 cores, under `panedb loadgen --hosts 1500 --panels 1000 --alerts 200`. Each figure is from one run. **Other work kept the load average at 30 to 80 unless stated**, which inflates latencies and model prices. No run had a wrong or refused answer in its measured time.

## CPU and latency against budget

| Budget | Placement | Measured cores, ingest included | Measured repeated p99, ms: host / service / fleet | Model-priced cores for summaries |
|---|---|---|---|---|
| 0 | rebuild-all | 2.18 | 70 / 103 / 477 | 1.84 |
| 10% | auto | 1.44 | 33 / 40 / 257 | 0.85 |
| 10% | most frequent first | 1.62 | 42 / 71 / 407 | 1.42 |
| 50% | auto | 0.88 | 13 / 30 / 120 | 0.22 |
| 50% | most frequent first | 0.94 | 19 / 44 / 124 | 0.58 |
| ample (149 MiB used) | auto | 0.71 | 20 / 38 / 28 | 0.09 |
| 100% (127 MiB) | maintain-all | 0.70 | 23 / 16 / 43 | 0.11 |

This table, the plot and the incidents below predate wide summaries, the discovery and the present prices. Measured rows cover 30 s; the last two 50 s and 240 s, the last at a lower, varying load. "Most frequent first" is `maintain-all` under the budget, switched on in the cluster that had run `auto`; it breaks ties in favor of that plan, which flatters it. Model-priced figures apply the planner's prices for one running cluster to other budgets (`curve=true`), with the budgets pooled; the one for ample memory is at 100%. The plot also shows that run at 100%.

## The targets, at 11% of maintain-all's memory

Three nodes on 4 cores, `--summary-memory 11MiB`, and `panedb loadgen --hosts 1000 --panels 4000 --replaced-panels 0` for 15 minutes. A second cluster shared the cores for the first 7.

| Target | Measured | Result |
|---|---|---|
| Cost within 5% of the bound | 2.2% | Met |
| At most 0.1 of rebuild-all's CPU (model-priced) | 0.30 | Missed |
| Bytes within 25% for 90% of summaries, before building | 95% | Met |
| CPU within 25% for 90%: before building; as corrected | 19%; 63% | Missed |
| Under 1% flips an hour | None of 420 summaries in the last 11 minutes, after 786 in the first 4 | Met for that span |

No plan of these candidates meets the CPU target, since the bound is as high. With 4,500 hosts, a tenth of rebuild-all's CPU takes between 20% and 35% of maintain-all's memory (model-priced).

A new panel that no shared summary covers costs a flip, and its end another. With the default 2% of new panels a minute, full Moraine has 20 to 65 flips a minute in a plan of about 1,000 summaries.

## The planner in simulation

`go test ./internal/placement -run '^$' -bench Moraine -benchtime 1x -timeout 30m` drives the planner with the load generator's dashboards, true sizes and simulated CPU times, at 3, 40 and 1,000 nodes. It reports the plan and its flips. [stable-plans.md](stable-plans.md) has the figures.

## Flips and incidents

| Scenario | Result |
|---|---|
| From 518 to about 1,280 maintained summaries and back, on three separate 8-core machines with 15,000 hosts | Settled within 10 s each way. No query missed, and none of 427 checked answers wrong. Repeated p99 over the run: host 21, service 28, fleet 30 ms; at most 45 ms in any 10 s interval seen |
| 1,273 summaries flip; 200,000 late samples arrive and an owner is killed meanwhile | All warm on the other two nodes 14 s after the switch, 9 s after the kill. The burst was corrected in 1.0 s. 395 answers checked |
| 80% of dashboards replaced at once, on that cluster | No query missed. Over the first 2 minutes, repeated p99 was 23 ms for hosts and services and 68 ms for the fleet; over the next 2, 17, 20 and 31 ms. The fleet class was at 25.3 ms before, and did not settle under 25 ms: missed |
| A new fleet-wide panel | 28 ms at first, and 2.7 ms when asked again 6 s later |

`test/placement` runs a small flip with a late burst and a killed coordinator, and checks every answer.
