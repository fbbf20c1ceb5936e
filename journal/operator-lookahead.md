# Long windows at a pane close

## Problem

Moraine has `rate` over 8 windows from 1 minute to 1 hour on each large metric. Sharing one scan among them still decodes 180 samples of each series every 15 s, to use 9. With the store's AVX-512 decoder, one partition's pane close took 522 ms, about half of it in the scan: 2.2 cores for the cluster. For 142,000 bucket series and 8 summaries:

| Widest window | ms per pane |
|---|---|
| 1 h | 156 |
| 5 m | 44 |
| 30 s | 19 |

## Options of the first design

| Design | Verdict |
|---|---|
| Block headers with first, last and a reset flag | Not built. The starts of five long windows fall into five different frames, so nearly every frame is decoded anyway |
| Keep each series' decoded hour | Not built: 1,440 bytes a series |
| Keep sums of increases per pane and group | Impossible: `rate` extrapolates and rounds per series and window |
| Record the window starts of the next panes | Built |

The start of a long window at a future pane is already in the past. One full scan records, for 8 panes, each window's first value, its timestamp and sample count (once per distinct timeline), the last value and the resets. The following pane closes scan only the recent samples. Nothing is updated between scans, so calls at different steps and epochs can share a recording. A late sample invalidates its row, which is then scanned in full until the next recording. The first recording has a random length, so that shards refill at different panes. First values are stored as 32-bit differences from the last value if that gives back every bit in the shard.

## Measurements

The benchmark and the machine of [operator-design.md](operator-design.md); the mean of 16 pane closes of one partition, recordings included; two runs, with and without the lookahead in the same process.

| ms per pane | Full scans | Lookahead | Memory |
|---|---|---|---|
| 800 alert rules (424 summaries) | 349, 300 | 160, 111 | 52 MB |
| Rules and panels (857 summaries) | 577, 507 | 314, 281 | 88 MB |

The second row is pessimistic: it maintains every grouping separately, where the planner unites them. The number of panes, one run each:

| Panes | Alert rules, ms | Memory, MB |
|---|---|---|
| 4 | 188 | 39 |
| 8 | 162 | 52 |
| 16 | 163 | 95 |

16 gains nothing because the recent scan grows to 4 minutes. The price of 8 is 1.1 to 1.9 GB on a node that evaluates a third of Moraine, which is 37 to 63 bytes per series copy. `Config.LookaheadBytes` bounds it, and shards over the bound scan in full.

## Second design: thinned samples per scrape

The design above took 45 CPU-seconds per pane at full size, twice the benchmark's figure, and filled its 2.7 GB. The full-size plan showed why. Summaries with 30 s to 120 s panes were separate families, each owner and each node with rules made its own call, and each such scan had its own lookahead. It served no `*_over_time` function and no catch-up, and a late sample caused full scans until the next recording.

Now a lookahead keeps samples instead of window starts: for each width, those that can be the first of a window in the next 8 panes, and all from the recording on. Series with equal timestamps form a run, stored by sample, so that a window is one vector loop over the run. Sums and extremes store the aggregate from each kept sample to the end. A pane close appends its new samples, and any later call at that pane, with any subset of windows and series, scans nothing. A run with a late or missing sample is recorded again by itself.

| Measure | First design | Second |
|---|---|---|
| Benchmark, ms per pane, just before and after the change | 322 | 186 |
| One server with 5,600 hosts in 6 partitions, 4,000 panels and 800 rules: CPU-seconds of pane closes in 120 s | 20.4 | 7.6 |
| Its lookaheads; its bindings, MB | 493; 188 | 442; 91 |

The server rows are one run each, of 3bc5fac and of all changes in [operator-batches.md](operator-batches.md) together. The planner changed in between too, and maintained 843 and 549 summaries.

| Panes, four runs | ms per pane | MB |
|---|---|---|
| 6 | 192 to 229 | 64 |
| 8 | 162 to 256 | 77 |
| 12 | 144 to 185 | 104 |
| 16 | 133 to 166 | 131 |

More panes now pay, but memory is also a target, so 8 stays.

### What only the cluster showed

The first deployment held 13 GB of lookaheads on three nodes, where 5 were expected. With the second and third fix below it held 5 to 8 GB, and on a node at its limit two thirds of the scan time at a pane close were full scans. The first and last fix came after that cluster had ended, and have only tests and the single-server run above.

- A lookahead was found by its exact list of series. The rules of each node select other services than the owners do, so each had a copy. There is now one per metric, over the series that anyone has requested in its last three recordings.
- A hedged request, or a partition that moved, left lookaheads for 5 minutes, and a changed plan left them for good. One is now made only at the second consecutive pane, and dropped after 45 s without use.
- The limit was checked only when one was made, not when it gained widths.
- Three slices per run, and a binding per shard and shape, were 80% of the objects that the garbage collector marked. The runs now share one allocation, and identity bindings are shared.

## Not covered

Sketches and the other functions still scan their windows; [operator-churn.md](operator-churn.md) and [long-windows.md](long-windows.md) add instant selectors, delayed reads and long windows. A recording is still about a quarter of a pane close. [operator-recurring.md](operator-recurring.md) has the later packing, and the number of panes.
