# Store: creation and label searches beside many ended series

The machine and "the node" are those of [store-long-ranges.md](store-long-ranges.md).

## Creation

A new series was probed in every archive, once by its leader and once by each replica.

| Option | Verdict |
|---|---|
| Give a returning series a new ID | Not built. Every read, and the search for duplicates, would have to merge two IDs |
| One Bloom filter over all archives | Not built. It still needs 1.25 bytes for each ended series, and a new file |
| Search the archives for one label of the series | Built |

A new series nearly always has a label that no ended one had, and shares it with the rest of its pod. One search of the archives' values proves them all new. The results are cached until the archives change. Searches stop while they cost more probes than they save. A lookup by hash alone now skips the archives, except one from which a series has just returned. That costs a live sender nothing, since the series limits already ask for the key of a returning series.

`BenchmarkAge`, one store with pods of 60 series; medians of three alternating runs:

| | Before: 2 days; 13 months | After |
|---|---|---|
| Series in the index | 11,820; 2,275,500 | The same |
| Lookup of a new series, ns | 330; 1,000 | 100; 96 |
| Creation, ns | 1,490; 2,440 | 760; 820 |
| A scan of the last hour, µs | 14; 14 | 8.2; 9.0 |
| Heap after a restart, KiB | 450; 840 | 460; 640 |
| Opening, ms | 0.5; 13 | 0.5; 4.4 |

The last three rows gain from the new merges of blocks. Opening follows the number of files, 112 instead of 271, and verifies the smallest 4 MiB.

What remains: each pod still searches every archive, of which there is one for 2 million ended series. Merges of the index took 30% of the CPU of that load, about 12 µs for each ended series.

## Label searches

Three changes, in order: one series of a value is checked before any filter by time; a series is looked for first in the block of its creation; archives of up to 4,096 series merge whatever their ages. CPU-ms on the node, in loops of 400 or 1,000 requests over 30 days, one run each:

| Request | After the first | The second, with fewer blocks | The third |
|---|---|---|---|
| Metric names | 1.1 | 0.9 | 0.55 |
| 1,240 pods | 5.2 | 2.8 | 2.3 |
| Jobs of one metric | 1.1 | 1.1 | 0.6 |
| 550 series | 3.5 | 2.2 | 1.6 |

The first change took the benchmark's single request for jobs from 5.9 to 3.2 CPU-ms. Single first requests, in ms:

| Request | Before | Now | Prometheus 3.17 | VictoriaMetrics 1.154 |
|---|---|---|---|---|
| Label names | 2.5 | 1.3 | 1.4 | 9.6 |
| Metric names | 1.9 | 1.5 | **1.1** | 1.9 |
| All pods | 4.2 | 3.0 | **1.7** | 7.9 |
| Jobs of one metric | 5.1 | 1.6 | 1.6 | 2.7 |
| Pods of one job | 5.9 | 2.3 | 2.9 | 2.9 |
| Series of one metric and job | 7.3 | 7.5 | 17 | 7.4 |

The profile is now flat. panedb opens 64 partitions, and proves that each value has a sample in the range.
