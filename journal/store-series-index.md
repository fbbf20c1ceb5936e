# Store: series IDs and the index

The machine and its noise are described in [store-head-layout.md](store-head-layout.md).

## Problem

5% of series are replaced each hour, so after 15 days 18 of 19 indexed series are inactive. They must stay queryable and their resent samples must be recognized, at no cost in process memory. Followers apply log entries by series ID, so every replica must assign the same IDs whenever it compacts or restarts.

## Options

| Option | Outcome |
|---|---|
| An in-memory index with reused IDs, and a label index in each block | The starting design; not built. A series that returns gets a second ID, so reads must merge by labels, log entries need a generation, and every cached mapping needs invalidation |
| IDs allocated in pages per metric, so that ID order is block order | Not built. Under random churn a page of 16 stays live 3.4 times as long as its average series |
| Permanent sequential IDs, with the whole index in mapped segments | Chosen. Inactive series leave memory because nothing touches their pages. Whatever is cached by ID stays valid on any replica |

Postings are lists of runs rather than Roaring bitmaps: they are usable directly from the mapping, and a host's series are one run. Roaring was not measured.

## Figures

| Measure | Result |
|---|---|
| Index size | 63 bytes per series |
| Resolve, whole scrapes (the next row is predicted) | 9 to 10 ns per sample |
| Resolve, strided batches (two overlapped misses) | 67 to 79 ns per sample |
| Create a series, 64 stores in turn | 1.9 µs; 30 million in 21 s on 4 cores, segment writes included |
| Open 64 stores with 30 million series, warm page cache, 4 cores | 0.21 s |
| One host's 40 series over 60 minutes: select and scan, cold CPU cache | 26 to 49 µs |

## Failed: huge pages for segments

A strided lookup misses the TLB twice. Commit 5fe3306 "Map index segments with huge pages" wrote files in aligned 2 MiB pieces and advised huge pages; the kernel did map them. Resolve went from 75.5 to 71.7 ns, within the noise, and compaction from 27.9 to 34.9 ns a sample. It also makes more of each file resident. Removed by ee9e05c.

## Keeping replicas equal

Two hazards shaped the code, and the model-based test replays its log after each restart to cover both.

- Removing a series changes the next `CreateSeries`. So series are retired at a barrier, from the samples alone, and compaction only removes what is already retired.
- Compaction runs ahead of the durable checkpoint. If it discarded samples by the newest cutoff, a replay from that checkpoint would see different duplicates and retire different series. So it discards only what the last checkpoint allows.

## Open

Opening verifies every segment, at about 10 ms of CPU per 470,000 series, so restart time grows with churn until retention bounds it: an estimated 36 GB a node after 15 days of Moraine. Verifying page by page, as blocks do, would need an error path in every label accessor, and long-lived series would still touch most pages of the last few days.
