# Store: runs of rows, and frames without varints

## Problem

With real clients at full size, the store's share of scans took 32 of 178 CPU-seconds: decoding 11, locating rows 7, timestamps 5, the head 5. Page checksums, spread over those, took 5. Writing blocks took 10 more, and 13% of all allocated bytes. An hour of one series lies in about four blocks, and nearly every cost was paid per series and block.

The floor for that hour is computed, not measured: 220 bytes from memory (20 ns), 14 vectors of 16 values (35 ns), and the head's cache lines (20 ns).

## Options

| Option | Outcome |
|---|---|
| Locate a run of consecutive rows at once, in bit-packed records that need no decoding | Built (bc0e400) |
| A frame header that two tables parse: about 55 instructions instead of 130 | Built. The encoder now decides whether 32 bits suffice |
| Checksums in assembly, in four streams, without the shared cache of verified pages | Built for blocks and label records. Small reads of the index keep the cache |
| Lanes across series | Not built: narrow metrics and partial selections would need a second layout |
| Rows ordered by producer | Not built: every search would need the producer first |
| Heads of 28 scrapes | Not built: the log's size limit would seal them earlier, and a restart would replay twice as much |

## Result

`BenchmarkPartition` and `BenchmarkKubernetesIndex`, caaaa38 against d8ddc17, with the later benchmark in both. Medians of three alternating runs on an AMD EPYC without AVX-512 that ran nothing else. Reads of one binary varied by up to 1.8 times, and writes by up to 1.25.

| ns | Whole scrapes, 400 hosts | 8 queues, 350 hosts | Kubernetes, 200 hosts |
|---|---|---|---|
| An hour of a wide metric, per series | 897; 479 | 1,062; 670 | 948; 759 |
| Of a narrow metric | 3,876; 2,077 | 2,341; 2,249 | 3,160; 1,793 |
| 5 minutes of a wide metric | 185; 117 | 260; 131 | 315; 254 |
| 1 minute | **48; 60** | **65; 77** | 343; 278 |
| Resolve, per sample | **12; 15** | 55; 33 | 76; 43 |
| Append | 35; 32 | 52; 49 | 71; 64 |
| Seal | 46; 33 | 50; 36 | 75; 56 |
| Merges | 66; 40 | 78; 51 | 103; 69 |
| Five label columns, per series | | | 380; 169 |
| Whole label sets | | | **870; 915** |
| Block bytes per sample | 1.219; 1.143 | 1.249; 1.202 | 1.123; 1.087 |
| Head bytes per series, at the end | 139; 119 | 112; 97 | 76; 61 |

With AVX-512 the hour gained little. On a shared machine, with 250 hosts and three alternating runs, it took 262 ns (178 to 268) before and 244 (226 to 249) after; 5 minutes took 117 and 93, a seal 25 and 19, and merges 26 and 19. About half of that hour is now the decoding kernel, and its largest part is the running sums.

**The goal of a third of the scan time was missed.** At full size, single profiles of three nodes later showed scans at 15 and 18 CPU-seconds of about 190, but their callers had changed too.

## What each change gained by itself

The first three options landed together. The other rows are from a shared machine.

| Change | Gain |
|---|---|
| An AVX2 kernel for batches | Frames of 14: 3.8 to 1.8 ns a sample (one run) |
| Prefetch instructions instead of loads in an append | 30 to 21 ns for parts of 12 samples (two runs) |
| Resolve searches the rows near each match | The Resolve row above |
| Equal neighboring rows are stored once | 1.139 to 1.106 bytes a sample; Kubernetes 1.034 to 1.028 |
| A constant series keeps one chunk; zeros and ones share one | The head row above |
| Slab tables and segment lists inside their structs | The self time of `view.resolve` on Kubernetes: 2.7 to about 1.1 s (one profile each) |
| Selections survive archiving; spare slabs are faulted in ahead | Not measured |

## Failures and wrong guesses

- **The first comparison showed no gain at all.** That machine had no AVX-512, so it parsed every header in Go. One kernel now has both widths.
- Ten times Moraine spent 3% of its CPU time seeking runs. The guess was that grouping by producer alternates between the ID ranges of a sender's queues. A cursor for each range (3d70d2b) scanned an hour in 390 ns against 399, in three alternating runs. The cause is still unknown.
- Copying each segment's hash index into the view (47b5039) saves one cache miss on paper. No benchmark showed it. 4873f92 removed both.
- Prefetching ahead in the search for neighbors: 26 to 36 ns against 18 to 33.
- Reading whole label sets in batches gained nothing. It stays because index merges share it.
- The cost estimate that chooses between postings and labels counted the candidates once per label value. An empty-value matcher then took 3.2 ms instead of 1.3, until 862fe24.

## Not built

- 14 values in one chunk, as 32-bit differences: an estimated 25 bytes less per series, for a conversion in every append and read.
- Histogram buckets as differences from the previous bucket. They are a fifth of a block, but reading one bucket would decode all lower ones.
