# Store: layout of the head

All figures are from one shared AMD EPYC (Zen 5) virtual machine with a load average of 10 to 46 on 32 CPUs. The same binary varied by up to a factor of 2 on reads, so the variants of one comparison ran at the same time. Each comparison is a single run unless it shows a range.

## Problem

A node holds 30 million series and may spend 400 bytes of process memory on each; the store's share is 250. Two access patterns conflict: a write brings one host's series, and a query reads one metric across hosts. On three nodes both run at about 4 million a second. Timestamps are mostly shared by a scrape, but nothing guarantees that.

## Byte budget

| Part | Planned, bytes per series | Where |
|---|---|---|
| Values: 1 or 2 chunks of 64 bytes, sealed in turn across partitions | 96 on average | Outside the Go heap |
| Cell | 8 | Outside the Go heap |
| Timestamps: 40 bytes per scrape | 1 | Outside the Go heap |
| Idle slabs | at most an eighth of the above | Outside the Go heap |
| Index | 0 (63 in files) | Page cache |

Measured with a throwaway test of 64 stores, 30 million series and 45 scrapes: 116 to 122 bytes of anonymous memory per series from the tenth scrape on, and 42 right after the series were created.

## Options for the values

Three stripped prototypes: commit 27fa95c "Benchmark three head layouts", removed by 07837fb. 1.9 million series, 14 samples each, three runs. A wide metric has 40 to 120 series per host, a narrow one has 1.

| Layout | Append a scrape, ns/sample | Append 10 strided series per host, ns/sample | Scan wide, ns/series | Scan narrow, ns/series |
|---|---|---|---|---|
| One column per sample position, rows by metric | 21 to 26 | 56 to 67 | 46 to 59 | 82 to 85 |
| One column per sample position, rows by host | 5.5 to 8.3 | 32 to 42 | 99 to 102 | 251 to 272 |
| Per-series chunks of one cache line, by host | 14 to 16 | 46 to 48 | 33 to 38 | 68 to 83 |

The design started from rows by metric, but chunks beat it on all four. Columns by host append fastest and scan three times slower. Chunks also need no special case for a series with many more samples than its neighbors. Their price is one cache line read and written per sample.

## Timestamps

Considered and not built: a timestamp per sample (half again the memory), and one timestamp vector per producer (degenerates when series have their own timestamps). The trie needs no fallback. Its node number is also the token that lets an operator compute window bounds once per scrape, and a node carries the late tag, so late samples take the ordinary path.

## What each change gained

`BenchmarkPartition`, one request per scrape.

| Change | Before | After |
|---|---|---|
| Publish a cell with a plain store instead of `XCHG` | append 43.5 ns/sample | 39.4 |
| Reuse freed slabs, without a bound | append 39.4 | 29.7 |
| Seal in ID order, with one output buffer per metric | seal 37.9 ns/sample | 28.4 |
| Pipelined prefetch instructions instead of batched loads | wide scan of 1, 5, 60 minutes: 143, 170, 615 ns/series | 81, 156, 351 |
| Prefetch the next trie node of a strided batch, measured together with huge pages for the index | append 78.8 | 74.0 |

- Wrong guess: the fence of `XCHG` looked like the main cost of an append. Page faults on fresh huge pages cost more.
- The slab pool that is in the code keeps one idle slab per 8 in use. With the benchmark's 2 stores that gains nothing (38 ns). With 64 stores an append took 26 ns; that was not measured without the pool.
- The prefetch gain is uncertain: later runs of nearly the same code gave 127 to 153 ns for the 1-minute scan, and the run before it gave 394 for 60 minutes.

## Misses

The goal was 30 ns a sample including sealing. Append and seal together take about 65 for whole scrapes and about 120 for strided batches. A strided batch has about 30 samples per partition and three dependent misses (page table, cell, chunk), too few to hide the latency. The profile of sealing is flat, with 40% in the encoder. A longer head would spread the cost per series, but it needs 32 more bytes per series for each 7 samples, and a longer log.
