# Store: block encoding and scans

The machine and its noise are described in [store-head-layout.md](store-head-layout.md).

## Problem

Values must be stored bit for bit in no more space than VictoriaMetrics, which rounds them. A 60-minute window reads 180 samples per series, so decoding must cost 1 to 2 ns a sample. Prometheus's XOR chunks decode bit by bit and were not considered.

## Encoding

Floats become scaled decimals, checked bit for bit. They are differenced up to twice and bit-packed in frames of 128, with patches for outliers. Common factors are taken only as powers of two, which covers page and sector sizes without a division.

40 hosts of the Moraine fleet, 896 scrapes, 17.9 million samples, one block; the same samples were imported into VictoriaMetrics 1.150 and force-merged:

| Bytes per sample | Samples | Index |
|---|---|---|
| panedb | 1.11 | 0.09 |
| VictoriaMetrics | 1.54 | 0.23 |

The block of the third level, with about 75 minutes, has 1.2. The generator is this project's own, so real data may give another ratio. Floats with full precision stay at 6.6 bytes.

## Vector kernels

Scalar decoding was 75% of a 60-minute scan. Eight residuals always fill a whole number of bytes, so one `VPERMB` pattern per frame unpacks any width, and the running sums and the conversion happen in the same register (commit 6180332). The same commit vectorized the encoder's conversion and range search and made varints branch-free.

| ns per sample, noisy counter | Scalar | AVX-512 |
|---|---|---|
| Decode, 128 per frame | 3.8 | 0.78 |
| Decode, 14 per frame | 6.4 | 3.3 |
| Encode, 128 per frame | 12.5 | 3.9 |
| Encode, 14 per frame | 16.9 | 9.3 |
| Scan of a wide metric over 60 minutes, per series | 1,185 | 350 to 490 |

A short frame costs about 45 ns whatever it holds, mostly for its header. That is why blocks are merged 4 to 1 as soon as possible: a 60-minute window then reads about 5 blocks instead of 13.

Scans now decode the series of one scrape together: see [operator-batches.md](operator-batches.md).

## Not built: summaries in block headers

The starting design kept first, last, sum and a reset flag per series and block, so that a long window could skip decoding. A window of 180 samples still has to decode its two edges, which are most of it, and the timestamps. The estimated gain was under a factor of 2, for a second code path in every window function. The cost of that choice: one step over 60 minutes takes 340 to 650 ns a series for a wide metric and 700 to 1,500 for a narrow one, against a goal of 100. In a profile of one node with 3,000 hosts and their queries, `Reader.Scan` with its visitors was 14% of the CPU time. Headers are the next step if long windows come to dominate.

## Late samples

A late sample is appended to the current head, so blocks overlap and reads merge them. No block is ever rewritten for a late sample. Tags are kept apart from timelines, so that a tagged series still shares its timestamps and the tags can be ignored once every reader is past them. A test requires that a block of late samples is at most 1.3 times the size of one of on-time samples.
