# Halving the cost of rebuilds and pane closes

## Problem

At full Moraine, pane closes took 3.0 cores, and a cold start evaluated about 10^11 series-steps at 7 to 9 ns each. The profiles were flat: frame headers and unpacking 13%, timestamps 8%, labels 9%, table growth 5%. Those machines did run the AVX-512 kernels. The lookahead has [its own page](operator-lookahead.md).

## Method

`go test ./internal/operator -run '^$' -bench Partition -benchtime 1x`, on a shared Zen 5 VM at load averages of 35 to 65, where equal code varies by a factor of 2. So the two versions ran at the same time on rotating cores, four times. The old version is 3bc5fac with the new benchmark file. The figures in "What each change gained" are single runs unless stated, and only their large differences mean anything.

| Median (range) | Before | After |
|---|---|---|
| Pane close of 857 summaries, ms | 225 (205 to 259) | 133 (117 to 185) |
| Pane close of the 800 rules, ms | 87 (78 to 125) | 71 (52 to 81) |
| `sum by (le) (rate(bucket[5m]))`, 241 steps, ns per series and step | 4.1 (3.7 to 6.1) | 2.2 (2.1 to 3.0) |
| The same `by (handler, le, service)` | 9.3 (7.8 to 9.4) | 3.3 (3.0 to 4.6) |
| `sum by (service) (rate(requests[1m]))` | 4.6 (4.4 to 5.5) | 2.6 (2.6 to 4.4) |
| A warm-up of 24 summaries | 1.8 (1.6 to 2.2) | 0.92 (0.90 to 0.96) |

Metrics with one series a host (15 to 32 ns), `max_over_time` (19) and one-host panels did not change measurably. The table includes the gain of "Page tables, and merge large replies from their bytes".

On a quiet Zen 3 machine, which has no AVX-512, and before the AVX2 kernels below, three alternating runs gave 10.6 against 8.1 ns for the buckets, 16.0 against 9.1 with many groups, and 253 against 336 µs for a one-host panel. That last loss was not traced; the call also moved to the pool's threads in between.

## Roofline

Under that load one vector instruction costs about 0.3 ns, whatever its kind: a C copy of the extrapolation loop took 3.5 to 4.3 ns for 8 points, from the L1 or the L2 cache alike. So the floor is an instruction count, and the work was to remove instructions.

| Stage of `sum(rate())`, ns per series and step | Instructions for 8 points | Floor | Measured, of 3.2 in all |
|---|---|---|---|
| Decode 0.8 samples | 13, and 130 for each of 5 frames | 0.7 | 0.7 |
| Extrapolate | 15 | 0.55 | 0.7 |
| Search for resets | 4 | 0.15 | 0.1 |
| Exact sum | 15 | 0.55 | 0.4 |
| Locate rows, read the head and labels | Cache misses | | 1.3 |

The kernels are at their floor. The next gain needs fewer cache misses per host, or a decoder whose lanes are series.

## What each change gained

| Change | Gain |
|---|---|
| **Batches.** The store returns consecutive series with equal timestamps together, and one kernel call parses and unpacks a frame of each, patches included | Buckets 7.3 to 6.2 ns. A frame of 14 samples: 46 to 34 ns |
| One extrapolation call per batch; a token for series that end together; window bounds by division instead of a merge; no search in a block for series that it lacks | 6.2 to 5.0. Ended series had each computed their own bounds, which was a sixth of the time |
| The rows of a group summed in registers, with the second two-sum replaced by comparing a sum rounded up and down; resets repaired with vectors | The additions fell from 14% to 7% of the profile |
| Differences summed in 32 bits, 16 at a time | 0.77 to 0.55 ns a sample in frames of 128; nothing in frames of 14 |
| **Fixed-point sums** for up to 7 steps. A column is converted once, each grouping takes three integer additions a row, and the table is built at its final size | Pane close 390 to 320 ms |
| **Series ordered by producer** within a shard | With a real server, see below |
| Prefetching the cells of a table that is not in the cache (three runs each) | With one row a group 2.4 to 6.4 ns a point before, 0.9 to 2.1 after; with ten 0.43 to 0.65 before, 0.37 to 0.43 after |
| Shards of 64,000 points instead of 32,000, and batches of 4,096 values instead of 2,048 (four runs) | Buckets 3.6 to 3.3, which is within the noise. 128,000 was slower for 24 summaries |
| One table above 4 MiB shared by all workers, with a lock per page | Not timed by itself. A table of 178 MB had been held once per worker |
| AVX2 kernels for 32-bit decoding, extrapolation and the reset search, with AVX-512 disabled | Buckets 12.7 to 5.3 ns; against 3bc5fac, in four paired runs, 12.2 to 6.1 |

## Wrong guesses and failures

- **The benchmark created each host's series consecutively.** Prometheus hashes series over queues, so a real server had them in 8 interleaved parts, and batches of about 3 series. The heap profile showed it: 100,000 lookahead runs a partition instead of 25,000. Ordering by producer cut the lookahead from 117 to 91 MB a partition and a pane close from about 290 to 220 ms. The benchmark now interleaves half of its hosts.
- The benchmark's hosts are also sorted by service, so its tables stay in the cache. In a cold start at full size the additions were 23% of all CPU time, against 7% in the benchmark.
- I assumed that every machine had AVX-512, because every profile did. A Zen 3 machine then showed a quarter of the gain.
- Prefetching the output of the extrapolation, and the rows to sum, gained nothing in six runs each.
- Masked and unaligned stores were suspected of being slow. They cost the same as aligned ones.

## Not built

| Idea | Why not |
|---|---|
| Lanes across series instead of steps | Rows of one scrape go to different groups, so the points must be transposed back. Estimated gain 30% |
| Skipping series that did not change | Few are constant: high buckets are cumulative, so they grow with the low ones |
| Coarse groupings from the finest | The planner already unites groupings. What remains is bound by the misses on the cells |
| Ordering hosts by group | Neighboring shards run on different cores, so the cells would still move |
