# Operators over weeks of history

## Method

`panedb bench --workload long-range --active-series 3000 --cores 2`, on a shared machine, where equal code varied by up to a factor of 2. Each column is one run, with every answer checked, so only large differences mean anything.
The last column includes the store's rollups and histogram columns.

| First load, CPU-ms | 67b4063 | Kernels, cohorts, sparse scans | Rollups, histogram kernel, marker search |
|---|---|---|---|
| Fleet p99, 30 d | 159 | 134 | 87 |
| Daily increase | 41 | 34 | 25 |
| Instant availability | 22 | 81 | 13 |
| Rate per pod | 89 | 111 | 134 |
| `predict_linear` | 266 | 36 | 35 |
| `stddev_over_time` | 128 | 22 | 20 |
| `quantile_over_time` | 119 | 44 | 45 |
| Native p99, 30 d | 4,770 | 5,180 | 926 |
| Native p99, daily steps | 893 | 100 | 12 |

## Decisions

| Change | Why, and what it gained by itself |
|---|---|
| Regressions and deviations: eight steps a vector, each sample broadcast under a mask | Compensated sums cannot slide. `BenchmarkLongWindows`, one run, ns a step at 1 h and 1 d: `predict_linear` 1,225 to 111 and 25,765 to 895; `stddev_over_time` 814 to 160 and 17,700 to 1,605. AVX-512 only |
| Quantiles select, and slide only by up to 64 samples | The same benchmark at 1 h: 959 to 544 |
| Cohorts: shards of series with similar lifetimes, which the blocks' lists of series give | No operator needs a range per row. The gain was within the noise at this size, where a block spans three lifetimes and a cohort has few series |
| Vectorized search for stale markers | It was 22% of the fleet p99, since every pod ends in one |
| A rollup between two window edges becomes two substitute samples | It serves any steps, and replaced the lookahead that was built for one read. The first series of a scan decides whether to go on, since the width of rollups follows the scrape interval |
| Native rates: resets are found once, by column; a window decodes its ends | Prometheus's function compared every pair in every window. It still computes windows in which the schema changes |
| A sum of histograms allocates its buckets once | A native p50 of all jobs over 1,440 steps: 1,225 to 1,435 CPU-ms before, 1,045 to 1,120 after (three alternating runs) |
| Timestamps are printed eight digits at a time | A month of one host's raw samples: 174 to 215 CPU-ms before, 152 to 180 after (the same runs) |

## Wrong guesses

- I expected cohorts to be the largest gain. For one step they made queries up to 4 times dearer, through more and smaller scans, so they need 64 steps.
- A branch-free `changes` gained nothing, and was removed.
- The first version with rollups gave wrong rates in the benchmark, before it landed: the portable factors did not pad the bounds that the vector loop reads. The differential test passed because its first series was too short for rollups. It now requires that they are read.

## What remains

- Rows per pod are dense above the partitions. About two thirds of a per-pod rate, `stddev`, `quantile` or join is clearing, packing and transposing absent cells in tables, tiles and the graph, and no function has over 11%.
- The native p99 is still several times the classic one. In the run above the kernel was 6%, and the store's conversion of columns to samples and back, since removed, 46%. With many steps, the exact sum of each cell dominates.
- `BenchmarkPartition/pane/alerts` is about 15% slower than at 67b4063: 50 to 77 ms a pane against 42 to 74, in four simultaneous pairs. `pane/mix` is 125 to 141 against 106 to 143. The increase is spread over the store's scan and over unchanged replay code, the comparison includes other changes to the store, and the cause is not traced.
