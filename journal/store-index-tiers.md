# Store: an index for series that come and go

"Alternating" figures are medians of three alternating runs of da79500 and 68af03f on an otherwise idle 32-core AMD EPYC virtual machine. All others are from a shared one, and are single runs unless stated.

## Problem

Segments were ordered by ID and held every series within retention. A regular expression ran over 15 days of pod names before the time filter, a restart verified every segment, and a merged block made all series of up to 36 hours look present. With Kubernetes labels the index took 86 bytes a series. Memtables had heap objects for each label value, and no limit in bytes.

## Options

| Option | Outcome |
|---|---|
| Skip ID-ordered segments by time | Not built. One long-lived pod keeps its whole segment relevant |
| An index in each block | Not built, for the reasons in [store-series-index.md](store-series-index.md) |
| Move ended series to archives, ordered by end time | Chosen (95aa1ce). The price is an ID-to-row bitmap in most segments, and a path for series that return |

Blocks also store when each run of series ends, so a selection drops a series about 90 s after its last sample.

## Results

`BenchmarkChurn`: 20,000 live series, 30% replaced per hour, a one-hour range, µs.

| Read | Before: new; 15 days (alternating) | After (alternating) | At 44d828f (shared, median of 3) |
|---|---|---|---|
| Label names | 162; 260 | 40; 52 | 32; 28 |
| Values of `pod` | 770; 958 | 267; 442 | 282; 294 |
| `pod!=""`, select and scan | 1,717; 16,000 | 1,184; 2,012 | 423; 519 |
| Regular expression, select and scan | 376; 3,785 | 310; 316 | 132; 150 |
| Open | 3,301; 58,514 | 988; 3,008 | 895; 2,328 |

Opening still follows the number of files (10 and 42), but not their size. The last column has a96245a, which keeps blocks of the last 70 minutes short, among other changes.

| Index bytes per series | Before | After |
|---|---|---|
| Moraine | 63 | 34 |
| Kubernetes, 750,000 series, 50 minutes at 250% churn | 86 | 42 |
| `BenchmarkChurn`, 15 days | 63 | 19 |

The changes were made together: labels bit-packed by schema, compressed postings, dictionaries of producers and metrics, and no hashes in archives. 986,000 new series with 1,000-byte labels, sent in 15 s to a node limited to 2 GiB, peaked at 458 MiB, and 57 MiB after a restart.

## What went wrong on the way

- Compressed postings without skips made a host's selection read 500 rows instead: 54 µs against 26 before. Skippable chunks gave 22 against 16.
- With gaps in the IDs, a strided lookup took 150 ns against 71. The benchmark was partly at fault: it created series long before their samples, so they were archived. With that fixed, and one probe in place of two, it takes 55 against 60 (alternating).
- Archives first merged at the active tier's size ratio of 4. Segment merges then took 20 of the 75 CPU-seconds of the 15-day load. The ratio is now 1.5; the gain was not measured by itself.
- The head's limit followed the series of the previous head. By reading the code, requests with many samples of each series made every head smaller than the last. It now follows the series of the last 2 minutes.

## Other changes

| Change | Effect |
|---|---|
| Rows as varints in groups of 32, not 12 bytes each (76acd82) | 3,000 Moraine hosts after 70 minutes: 1.39 to 1.23 bytes a sample. Interleaved hosts decoded groups repeatedly, a tenth of one rebuild, so a cursor keeps 32 |
| `LateChanges` by series, not by sample (44d828f) | 20 late scrapes of 100,000 series: 131 to 11 ms from a head, 109 to 13 from a block |
| An atomic store publishes a cell, in place of a plain one, so race builds test the real code | With all other changes, alternating: whole scrapes 28 to 26 ns a sample, strided batches 54 to 67. That is 0.02 cores at 1.5 million samples/s |

## Open

Each new series probes every archive, so their hash tables should stay in the page cache: an estimated 17 GB a node after 15 days of 30 million series at 30% churn per hour. Bloom filters would quarter that. Metric names take 2.8 ms at 3,000 hosts, against Prometheus's 1.8, because 64 partitions each list theirs.
