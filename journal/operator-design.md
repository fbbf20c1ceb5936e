# Evaluating local expressions

## Problem

One evaluator has two very different jobs. A pane close evaluates one step of about 850 summaries, 19 million series evaluations in each of Moraine's 64 partitions, every 15 s. A rebuild evaluates 241 steps of one summary over up to 140,000 series a partition. Label work costs 50 to 70 ns per row and shape (first pane close against later ones, below), ten times the arithmetic, so a pane close cannot afford any. A rebuild cannot afford series times steps in memory.

## Options

Only the last was built. The reasons against the others are estimates.

| Design | Against |
|---|---|
| Bind a whole partition, and append rows under churn | Joins must keep their hash tables (about 35 bytes a key and table, four tables a join); ended rows stay; rebuilds and corrections need a second, streaming path |
| Stream by steps instead of by series | Every chunk of steps decodes its windows again |
| Immutable bindings per shard of series, bound again when the shard changes | A new series binds a few hundred rows again |

With shards, a rebuild, a correction and a pane close are the same code; they differ in which series the shards hold and in whether the bindings are kept. New series go to a tail shard of at most 128, ended ones stay until a quarter to a half of the layout has changed, and the store's permanent series IDs make any cached array valid for good.

Putting the per-series summaries of a metric into the by-instance shards of a rule on the same metric would save a scan. It was not built: each new series of an existing host would then bind some 50 groupings of 512 rows again, which by estimate costs as much as the scan.

## Measurements

These are of the first version. [operator-batches.md](operator-batches.md) has the later work.

`go test ./internal/operator -run '^$' -bench Partition -benchtime 1x`: one partition (940 hosts, 470,000 series, 130 minutes), one thread, thread CPU time, CPU caches emptied before each call, no churn between the measured panes. The machine is a 32-thread EPYC (Zen 5) VM shared with other jobs, at load averages of 10 to 185. Equal code varied by up to 45% between runs, so each column is a single run and only large differences mean anything.

| Rebuild, 241 steps, ns per series and step | Scalar | AVX-512 rate | Unmasked loads, row-wise sums | Store decodes with AVX-512 | Last run |
|---|---|---|---|---|---|
| `sum by (le) (rate(bucket[5m]))` | 13.0 | 10.9 | 9.3 | 6.5 | 5.7 |
| `sum by (service) (rate(requests[1m]))` | 14.1 | 10.6 | 9.7 | 7.0 | 7.3 |
| The same over a metric with one series a host | 41.4 | 31.6 | 38.8 | 24.3 | 23.7 |
| Ratio of two `sum by (instance)` | 17.3 | 17.9 | 9.4 | 7.6 | 8.5 |
| `topk(5, rate(requests[5m]))` | 15.8 | 14.1 | 13.7 | 11.8 | 7.7 |
| One host's panel, µs per call | 305 | 494 | 277 | 343 | 278 |

Also in the last run: a selector 9.5, `max_over_time` 19, `avg_over_time` 26, and an unrounded `sum_over_time` 35 ns per series and step, all on metrics with few series a host; the corrections of one 3 s epoch take 5.6 ms, and those of a partition's share of a burst of 20 million late samples 2.7 s (one run, with `lateFraction` set to 4.4). Pane closes are in [operator-lookahead.md](operator-lookahead.md): the first takes 1.3 to 1.9 s for 857 summaries, a later one with full scans 0.5 s, and the bindings take 24 MB.

The kernel alone (`-bench Kernel` in `window`, three runs, ns per step):

| `rate` | Portable | AVX-512 |
|---|---|---|
| Timestamps shared with the previous series | 3.2 to 3.7 | 0.85 to 1.04 |
| Own timestamps (bounds and factors computed) | 15.4 to 17.6 | 4.9 to 5.2 |

## Roofline of `sum(rate())`

The floors are instruction counts at 4 per cycle and 3.5 GHz, not measurements.

| Stage | Floor, ns per series and step | Measured |
|---|---|---|
| Decode 0.8 samples | 0.3 | about 2.5, with locating rows and cache misses |
| Two loads, subtraction, factor | 0.35 | 0.9 |
| Exact sum of three planes | 0.25 | 1.1 (AVX2) |
| Total | 0.9 | 5.7 |

The goals of 3 ns, and of 100 µs for a one-host panel with cold caches, are missed. The largest remaining parts are the store's cost per frame (an hour is 5 to 7 frames) and, for one host, cache misses in the index and the blocks.

## What each technique does

- **Repair instead of branch.** The vector loop assumes no reset and no counter near zero, and returns a bit mask of the steps near zero. The exact scalar code repairs those, and the steps that hold a reset. The test `first*sampled > increase*toStart*(1+2^-30)` replaces three divisions and never changes a bit.
- **Permutation instead of gather.** Window bounds ascend, so 8 steps usually read within 16 consecutive samples. The first version used masked loads at the end of a series ("Vectorize rate, reset search and extremes with AVX-512", 8ca0f08): 1.4 ns a step. Moving the base back instead, with a binary search to the steps with a reset, gave 0.97 (2bddb41).
- **AVX-512 for the exact sum of rows** (after the last run above): 0.40 to 0.54 ns a point against 0.84 to 0.89 with AVX2, in three alternating runs.
- **Label hashes shared by the groupings of a shard**, with a 256-entry cache before the dictionary: the first pane close, which is also what a node pays for each partition that it takes over, fell from 1.3 to 1.9 s to 0.64 s (one run). With both changes the first two rows of the table measured 6.3 and 4.3.
- **Label columns with distinct values.** The benchmark had lifted the matchers of rules into groups, which hid a cost that the full-size profile showed: each of 400 per-service selectors read a label of every series. A label is now read once per shard, and a matcher is evaluated once per distinct value. The first pane close of the 800 rules as written (`pane/exact-rules`) fell from 1,669 to 392 ms; later ones take 142 and 149 ms (one run each).
- **An open-addressing dictionary of groups** replaced the Go map and the 256-entry cache, which took 3.0 of 51 CPU-seconds in a full-size profile of batched warm-ups. In the benchmark's profile the lookups fell from 60 ms to under the 10 ms resolution; the effect at full size was not measured.
- **Exact sliding sums.** Each value is split on two fixed grids on which no prefix sum rounds, so a window is two subtractions and one rounding. Series with a NaN, an infinity or too wide a range slide an exact accumulator.
- **Sliding extremes** use suffix maxima and a running maximum on integer keys, with no data-dependent branch.

## Wrong guesses and bugs

- I expected label work and accumulation to dominate a pane close. Decoding did.
- The first draft raised a duplicate-match error inside a shard. Prometheus raises it only if the other side has a point somewhere at that step, which a shard cannot know, so that case now asks for a gather.
- Corrections of one family share a range of steps, and an error at another request's step failed the wrong request. The differential test found it; such a request is now evaluated again over its own steps.
- The memory limit of a request counted every worker's accumulator, so it depended on the number of cores. It now counts the largest.
- In a full-size profile (84 CPU-seconds), sorting the groups of views again after each new group took 2.2 s, and hashing labels to merge tables 2.0 s. Selections are now extended, and tables of rows appended.
- In a full-size profile of rebuilds (80 CPU-seconds), selecting series took 4.6 s, of which 1.9 s grew slices and sorted lists that were already sorted. Intersections are now allocated at their size and alternatives merged; the gain was not measured.
- Listing late changes through a map and a comparison sort took 13.7% of the CPU time in a profile with 500,000 active alerts, whose state samples are all late. A radix sort takes 6.2 to 6.8 ms per 100,000 series against 44 to 46 (three alternating runs of a throwaway benchmark).
