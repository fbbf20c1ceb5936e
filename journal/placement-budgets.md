# Placement under a memory budget, measured

## Problem

The planner's prices say what a budget costs, but had not been compared with measured CPU and latency on Kubernetes.

## Method

Commit 11d113d. Nine single nodes ran side by side on a 32-CPU EPYC virtual machine that ran nothing else, each pinned to 3 CPUs, in three rounds that rotated the CPUs. Each evaluated the workload's rules, under:

```sh
panedb loadgen --workload kubernetes --hosts 3000 --bulk-history --warmup 75s --duration 120s --target URL
```

The budgets are fractions of 560 MiB, the tiles and graph of `maintain-all` in a pilot run. In the measured runs it averaged 448 to 490 MiB, so the "quarter" is 31%, which favors `auto`. A class has only some hundred requests, so its p99 is noisy. Recorded names were minutes old, so their panels were cheaper than they would become. No query missed, and no checked answer was wrong.

![Cores and p99 against budget](../docs/images/placement-budget.svg)

| Placement | Tiles + graph, MiB | Cores in each round | Fleet p99 in each round, ms | Priced cores | Above the bound | Flips in 2 minutes |
|---|---|---|---|---|---|---|
| No panels | 0 + 13 | 0.184, 0.200, 0.185 | | 0.042 | | |
| `rebuild-all` | 0 | 0.574, 0.561, 0.554 | 938, 816, 841 | 0.236 | | |
| `auto`, 56 MiB | 32 + 22 | 0.487, 0.469, 0.410 | 769, 624, 440 | 0.114 | 2.8% | 100 |
| `auto`, 140 MiB | 74 + 63 | 0.318, 0.317, 0.301 | 176, 193, 193 | 0.091 | 5.2% | 95 |
| `auto`, 280 MiB | 139 + 119 | 0.234, 0.249, 0.221 | 20, 67, 36 | 0.077 | 1.7% | 29 |
| `auto`, 560 MiB | 158 + 129 | 0.230, 0.247, 0.222 | 14, 11, 14 | 0.079 | 1.3% | 30 |
| `auto`, 3.6 GiB | 161 + 129 | 0.228, 0.239, 0.219 | 25, 18, 10 | 0.077 | 1.4% | 30 |
| The same, no panel changes | 158 + 128 | 0.224, 0.239, 0.213 | 13, 32, 13 | 0.073 | 1.1% | 0 |
| `maintain-all` | 326 + 130 | 0.232, 0.240, 0.224 | 8, 8, 9 | 0.076 | 15% | 75 |

Single figures are medians. `auto` kept about 160 summaries, and `maintain-all` about 290.

## The targets

| Target | Measured | Result |
|---|---|---|
| Service levels with a quarter of the memory, on fewer cores than `maintain-all` | 193 ms, on 1.37 times the cores. `auto` equals its cores with 57% of its memory, and meets 25 ms with 63% | Missed |
| Within 5% of the bound | 1.3 to 2.8%, but 5.0 to 6.0% at 140 MiB | Missed at one budget |
| Prices account for 90% of the CPU of reads | 89% with ample memory, 78% at 280 MiB, 40% at 140, 28% at 56, and 51% for `rebuild-all` | Missed |
| Predictions within 25% for 90% of summaries | Upkeep for 9%, and bytes for 23%, with ample memory | Missed |
| Under 1% flips per hour on a steady workload | 0, 4 and 0 flips in 2 minutes | Not shown: 4 flips exceed an hour's allowance |
| A cold start flips at most twice the plan | 1.2 times with ample memory. At 140 MiB and below, flips do not slow down | Met with ample memory |

The share of CPU divides the priced by the measured cores, each less those of the node with no panels. With ample memory that is a difference of 0.04 cores, and ranges from 70 to 100%.

## Open questions

The graph takes 40 to 45% of a tight budget, while the tiles below it are rebuilt. Tight budgets also flip three times as often, and their fills are in no price. I suspect that both explain the unpriced CPU, but profiled neither. The direction of the prediction errors was not recorded.
