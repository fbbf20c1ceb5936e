# With little summary memory, keep results and lease the rest

## Problem

With a quarter of the memory of `maintain-all`, the repeated p99 was several hundred milliseconds. Wrong guess: that stored tiles would
end this. They spare the settled steps, but the slow panels are per-pod ones whose last 10 minutes do not fit, and late samples keep those changing.

## Causes

| Cause | Change |
|---|---|
| The graph reported its size before it dropped its excess, so each large refresh demoted planned tiles for 2 minutes | Only its share counts |
| The plan scanned the 2 oldest panes of a tail that a read had just computed. With their windows they cost as much as the other 42 | A tail gains them by waiting |
| An answer without nodes had no prefetch | It leases nodes from its prefetch until its request |
| Tiles over the budget left as soon as they were read, so the next panel of the dashboard scanned again | They stay for 1.5 s |

Leased memory is outside `--summary-memory`, like that of a running query, and inside `--memory-limit`.

## Measurements

Kubernetes, 3,000 hosts, one node on shared cores, 65 minutes of history, 2 measured minutes. One run each, with no wrong answer. Other work
on the same cores differed between the runs, so only large differences count. `maintain-all` holds 164 MB with seed 7, and 216 to 277 MB with seed 11.

| Seed | Version | Budget, MB | Repeated p99: fleet, service, host (ms) | Cores | Anonymous GiB |
|---|---|---|---|---|---|
| 7 | Before the tile store | 41 | 268, 108, 44 | 0.282 | 1.07 |
| 7 | Tile store | 41 | 675, 115, 41 | 0.285 | 0.98 |
| 7 | And the first two changes | 41 | 64, 24, 32 | 0.270 | 1.00 |
| 11 | The same, on busy cores | 41 | 1,264, 299, 1,046 | 0.351 | 1.23 |
| 11 | And leased nodes, at the same time | 41 | 124, 86, 347 | 0.304 | 1.15 |
| 11 | And leased tiles | 41 | 43, 103, 50 | 0.319 | 1.15 |
| 11 | A quarter for the graph instead of half; not kept | 41 | 80, 58, 84 | 0.322 | 1.18 |
| 11 | All four changes, at about a quarter | 62 | 91, 72, 17 | 0.327 | 1.16 |
| 11 | `maintain-all` | | 13, 10, 24 | 0.263 | 1.30 |

The goal of 25 ms at 1.05 times the cores is not met. Leases hide work and save none. That needs smaller tails: labels were the largest
part of the heap, and a source still copies its tiles.

## With the pool of labels

`maintain-all` now holds 157 to 172 MB with seed 11, so a quarter is smaller too, and the ratios have not improved. The same set-up, side by side, in two pairs of runs:

| Budget, MiB | Repeated p99: fleet, service, host (ms) | Cores | Anonymous GiB |
|---|---|---|---|
| `maintain-all` | 8, 8, 10; then 8, 10, 5 | 0.307; 0.255 | 1.16; 1.17 |
| 45; then 42 | 53, 56, 18; then 79, 153, 31 | 0.357; 0.317 | 1.02; 0.99 |

The process now shrinks by the difference of the summaries. The extra CPU is scans, and binding the rows of leased nodes again.

A slow panel that was examined had lost its result, and with it its prefetch. `dc5d6a4` valued a result more if its refreshes scan. Repeated requests with over 5 ms of
counted work fell from 63 to 5 in one pair of runs at 45 MiB. But the run at 42 MiB above also had that change, and 88 of them, so it was removed.

## Results before nodes

Wrong guess: that a few slow panels had lost their results. With 42 MiB, the graph held 23 answers for 200 panels. Cheap results ranked below the
nodes of large joins, so each excess removed nearly all of them, for 2 minutes, before it reached the nodes that had caused it. Results that can be
prefetched now outrank all nodes, within half of the graph's limit.

The same set-up with 40 minutes of history and 75 measured seconds, one run each at a load average of 80. `maintain-all` held 117 MiB.

| Budget, MiB | Answers | Repeated p99: fleet, service, host (ms) | Cores |
|---|---|---|---|
| 42, before | 23 | Up to 57, 163 and 61 in its first three spans of 10 s | 0.304 |
| 42 | 191 | 6, 10, 10 | 0.295 |
| `maintain-all`, at the same time | 258 | 11, 11, 29 | 0.265 |
| 29, beside the start of another cluster | 194 | 40, 15, 26 | 0.382 |

With 65 minutes of history, `maintain-all` held 154 MiB. Side by side with it, 36 MiB gave a p99 of 15, 9 and 8 ms against 5, 9 and 10, with 0.91
against 1.25 GiB of anonymous memory (one pair of runs). The cores were 0.293 against 0.244, so the goal of 1.05 times is still missed.
