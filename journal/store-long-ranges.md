# Store: rollups, merges and histogram columns

All figures are from two cores of a shared machine, whose speed varied by up to two times between runs. `BenchmarkMonth` is one partition with 540 active series at 60 s for 30 days; two thirds are replaced daily. Its figures are medians of three runs that alternate with the earlier code. "The node" is single runs of `panedb bench --workload long-range --active-series 3000`.

## Rollups

A block had one header for each row of 768 samples. A stale marker removed it, a counter reset made it useless, and a window had to cover the whole block.

| Option | Verdict |
|---|---|
| Fixed buckets of 30 minutes | Not built. A sample decodes in under 1 ns and a rollup in about 80, so 30 samples gain nothing, for more bytes than they have |
| A list of resets in each rollup | Not needed. A rollup ends before a decrease, so a reader meets each reset between two rollups, in Prometheus's order |
| Aligned intervals of at least 160 samples, as columns in the samples' codec | Built |

Each row gets a share of a sixth of the block's bytes, and takes the finest interval that fits. Rollups add 9% to the month's blocks. A strict sixth left perfectly regular counters with none, which a test of the operators caught; any row may now have 64 bytes, about as before. Rows under 384 samples have none, so seals and the merges of the last hour compute nothing new. In `BenchmarkPartition` with 300 Kubernetes hosts, a seal took 27 to 33 ns a sample before and 30 to 32 after; merges took 37 to 44, and 39 to 44.

The first reader took 14 ms for one metric, against 3.3 for decoding all of it. For each short row without rollups it started a general scan, which entered every block. It now locates a series once, and decodes a short row or a rejected rollup in place. Only overlaps, late tags, tombstones and histograms take the general scan. With the old merges that only matched decoding: 2.0 to 4.4 ms against 1.9 to 3.6 (one run). The gain came with longer rows.

| One metric over 30 days, ms | Before | After |
|---|---|---|
| Counters, by `ScanPieces` | 4.1 | 1.0 |
| Gauges, by `ScanPieces` | 3.6 | 1.3 |
| Counters, decoded | 3.8 | 1.8 |
| The last day, decoded | 0.11 | 0.07 |
| One hour in an old block | 0.025 | **0.037** |

On the node, `increase[30d]` did not measurably change: 37 CPU-ms before, 32 and 39 after. With 47 active series in a partition, `ScanPieces` is 38% of it, and reading the rollups 12%.

The cost model counts a rollup as 0.7 scanned series. A kind of work of its own would change every reply that carries counts, for the same price.

## Merges

Four blocks of 9 hours exceeded the limit of 36, so the month had 85 files. The limit that protects short reads is the length of a row, not its hours, so that is now limited too, and the span may be an eighth of the retention.

| Policy for old blocks | Files | Bytes written per sample | Verdict |
|---|---|---|---|
| 4:1, without rollups | 85 | 3.26 | |
| 8:1 ("Merge old blocks eight at a time, up to an eighth of the retention") | 26 | 4.20 | One more rewrite |
| 16:1 ("Merge old blocks sixteen at a time") | 33 | 3.31 | The last day took 1.6 times as long |
| 12:1, and no recent merge over 105 minutes | 33 | 3.26 | Chosen |

So floats are still written three times. Two would need over 30 short blocks in the last day. With 64 partitions a node cannot approach the 167 files of VictoriaMetrics: it went from 1,800 to 1,100.

## Native histograms

Frames of whole histograms under zstd were most of the node's blocks. A bucket is a counter, so each is now a column in the codec of floats. Columns are keyed by bucket index, so a new bucket does not restart the others. The first version gave two buckets one key if spans overlapped, which the property test found; the spans of a stale marker are not validated. zstd remains for frames whose samples share few buckets.

| `BenchmarkFrame`, 40 buckets, per sample | zstd | Columns |
|---|---|---|
| Bytes | 72 | 21 |
| Encode, ns | 1,300 | 230 |
| Decode, ns | 440 | 190 |

The node's blocks and index went from about 355 to 220 MB, with rollups. All its writes, most of which are the log, went from 14.6 to 12.3 bytes a sample.

`ScanHistogramRuns` first rebuilt each encoded histogram from the columns and transposed it back, so that one path served all filters. That became most of a p99. Columns now pass straight through unless a tombstone, a late tag or an overlap applies. With 1,500 active series and 7 days, in three alternating runs, the p99 panel went from 124 to 164 CPU-ms to 61 to 91, and the instant p99 from 124 to 142 to 36 to 60.
