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

## After packed tiles and calibrated prices

Commit `4a94843`, ten nodes side by side, in three rounds of 60 s after a warm-up of 60 s, so the flips include the end of the cold start. The plot now shows
these runs. No query missed, and no checked answer was wrong.

| Panels | Placement | Tiles + graph; unshared dictionaries, MiB | Cores in each round | Fleet p99 in each round, ms | Priced cores | Upkeep, bytes within 25% | Flips |
|---|---|---|---|---|---|---|---|
| 0 |  | 0 + 3; 25 | 0.232, 0.184, 0.185 |  | 0.014 | | |
| 200 | `rebuild-all` | 0 + 0; 43 | 0.556, 0.492, 0.488 | 892, 696, 800 | 0.237 | | |
| 200 | `auto`, 25 MiB | 14 + 8; 48 | 0.503, 0.452, 0.419 | 790, 636, 527 | 0.104 | 58%, 59% | 76 |
| 200 | `auto`, 63 MiB | 32 + 27; 48 | 0.397, 0.344, 0.325 | 417, 314, 375 | 0.081 | 55%, 59% | 85 |
| 200 | `auto`, 126 MiB | 73 + 49; 19 | 0.290, 0.256, 0.249 | 139, 58, 197 | 0.051 | 42%, 69% | 41 |
| 200 | `auto`, 252 MiB | 85 + 82; 18 | 0.264, 0.228, 0.222 | 10, 9, 8 | 0.049 | 52%, 66% | 4 |
| 200 | `maintain-all` | 166 + 81; 9 | 0.270, 0.226, 0.230 | 5, 19, 8 | 0.056 | 40%, 73% | 70 |
| 1,000 | `auto`, 206 MiB | 107 + 96; 54 | 0.635, 0.562, 0.519 | 183, 207, 203 | 0.154 | 58%, 72% | 286 |
| 1,000 | `auto`, 412 MiB | 184 + 173; 35 | 0.389, 0.338, 0.328 | 25, 30, 21 | 0.095 | 59%, 75% | 142 |
| 1,000 | `maintain-all` | 565 + 222; 8 | 0.394, 0.333, 0.324 | 10, 10, 9 | 0.123 | 49%, 72% | 485 |

`auto` now holds the service levels with about 170 MiB instead of 287. But `maintain-all` shrank as much, so the quarter is still missed. With five times the panels,
they share more, and half is nearly enough. Fills, final operators and printing are still in no price of the plan.
