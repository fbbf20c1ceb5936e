# Long windows at a pane close

## Problem

Moraine has `rate` over 8 windows from 1 minute to 1 hour on each large metric. Sharing one scan among them still decodes 180 samples of each series every 15 s, to use 9. With the store's AVX-512 decoder, one partition's pane close took 522 ms, about half of it in the scan: 2.2 cores for the cluster. For 142,000 bucket series and 8 summaries:

| Widest window | ms per pane |
|---|---|
| 1 h | 156 |
| 5 m | 44 |
| 30 s | 19 |

## Options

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

## Not covered

`avg_over_time`, `min_over_time` and the other functions still scan their whole windows, as do pane closes that catch up two steps or more. A metric with such a long window in the same family gets no lookahead. Removing any one of the four validity checks (late samples, an older epoch, a step past the watermark, the retention cutoff) fails a test.
