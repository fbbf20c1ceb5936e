# Time and memory of recurring evaluation

## Problem

In full-size profiles the operators took 40% of all CPU with real clients, and their lookaheads were 55% of the live heap. On Kubernetes, binding took a fifth of their time. At ten times Moraine, listing late changes took 11% of all CPU.

## Result

`go test ./internal/operator -run '^$' -bench 'Partition|Churn|LongWindow' -benchtime 1x` on an otherwise idle 32-thread EPYC, the three benchmarks at once. `b936e8a` and `4f3369d` alternated, three runs each. The second includes the store's new block format.

| Range of three runs | Before | After |
|---|---|---|
| Pane close of one Moraine partition, ms | 196 to 223 | 162 to 194 |
| Its lookaheads, MB | 79 | 58 |
| 800 instant queries, half of them off the grid, ms per pane | 398 to 457 | 253 to 266 |
| Their lookaheads, MB | 40 | 32 to 34 |
| First-seen `sum by (le) (rate(bucket[5m]))`, ms | 160 to 253 | 127 to 146 |
| 250% churn, ns per pod and pane: all rows | 672 to 800 | 499 to 516 |
| A sum by pod | 592 to 736 | 499 to 563 |
| A join | 1,004 to 1,097 | 905 to 979 |
| Cached bytes per pod: all rows; the join | 351 to 378; 212 to 251 | **400 to 416; 365 to 380** |
| A `rate` step of 480 series, µs: 5 minutes; 30 days | 39 to 77; 117, 175 and 1,550 | 44 to 82; 106 to 193 |

Under churn the cache grew: those queries have one window, and so now record more panes. `21b8ede` took the join to 340 bytes (one run).

## What each change gained

These are single runs, on shared machines or from full-size profiles with other changes between them. Memory figures repeat within 2%; only large differences of time mean anything.

| Change | Gain |
|---|---|
| **Late changes per metric.** Readers link a head's late log by metric, and blocks are sorted by metric already | At ten times Moraine, the rules' state series are no longer listed. Corrections then took 1.8% of all CPU |
| **Values as deviations from a line**, in 0, 1, 2 or 4 bytes | 79 to 58 MB a partition. With real clients, 2.7 to 2.0 GB a node |
| Timestamps in 32 bits, and smaller runs | 58 to 54 MB |
| **Panes per recording by a square-root rule**: 8 for many widths, 32 for one long window | 54 to 58 MB. Recordings fell from 8.3 to 4.1 CPU-seconds per 90 node-seconds |
| Shards of joins hold 2,048 series until one of their keys grows; running sums after the last recording | Probably most of the off-grid gain; not timed by themselves |
| **A new selector is matched in the index.** It had read three or four labels of its whole metric | On Kubernetes, binding selectors fell from 13% to 6% of the operators' time |
| Tables carry dictionary numbers, and a summary stays in its family | Not timed by itself. A narrow summary had moved to another family whenever one with wider panes joined the call, and kept state in both |
| Cached labels as differences from every 16th set; only the labels that a join needs | The dictionary of one grouping by container: 11 to 8 MB |
| A tighter replay of runs with few series | 6% of the replay |
| Short queries precede reserved work for 0.5 s; advances precede rules | Not timed |
| Workers skip the busy pages of a shared table | Not timed. 39 of 300 busy workers had been waiting there |

The first-seen fleet p99 panel over 3,000 hosts took 0.29 to 0.50 CPU-seconds on a single server (six requests, shared machine).

## Wrong guesses

- I expected churn to cause the binding time, and planned to carry bindings across shard edits. Profile labels showed that new shards take 4% of the operators' time at 250% churn, evaluation included. New selectors on old shards were the cause. Shards are still bound again.
- `4bd5a89` deleted the cache of late changes, since a list now costs only what it returns. But 400 per-service queries each listed the same metric, which took 1.5% of all CPU. `4a6d0df` added a small cache again.
- Two bytes a value were to halve the lookaheads. A third of their memory was timestamps and run headers, and a run with one counter reset needs four bytes.
- `4a6d0df` gave each 3 minutes of delay a lookahead of its own. When all readers caught up together, that doubled the memory. `0fb989d` takes the nearest lookahead instead.

## What is left

With real clients, replays take a fifth of the operators' time, and extensions a tenth. Both are mostly cache misses on metrics with one to three series a scrape. A layout across scrapes would need a common grid of sample times.

Each width above 80 minutes has its own shards and a digest of 64 bytes per series, ended ones included. A join's corrections search the index for their keys, which takes 1% of all CPU.
