# Long ranges: work that follows steps instead of samples

## Problem

Over 30 days with churn, the median first load took a seventh of VictoriaMetrics's CPU. `perf` over the 60 requests of
`panedb bench --workload long-range` showed no dominant function: decoding was 10%, and the next largest 5%.

## Method

12,000 active series and 518 million samples, loaded once into each server. Each run starts the server on two cores without its
tiles or result cache, and sends each request once. The machine was shared, and equal code varied by up to 1.9 times. Release 3be9870,
the new code and VictoriaMetrics 1.154.1 alternated three times. Every answer of the two panedb builds had equal bytes.

| CPU-ms, range of three runs | Before | After | VictoriaMetrics |
|---|---|---|---|
| All 60 requests | 8,360 to 10,450 | 4,740 to 7,050 | 68,500 to 84,400 |
| VictoriaMetrics over panedb, median request | 7.0 to 8.1 | 8.9 to 11.9 | |
| Fleet p99, 24 classic buckets a pod | 491 to 711 | 276 to 409 | 7,710 to 12,770 |
| Native p99, 43 columns a pod | 1,428 to 1,833 | 506 to 758 | 12,730 to 17,940 |
| Rate per pod | 342 to 429 | 222 to 279 | 617 to 698 |
| Join with an info metric | 623 to 848 | 358 to 547 | 867 to 1,232 |
| Subquery per pod | 138 to 165 | 66 to 136 | 1,670 to 2,020 |

## Changes

Noise exceeds most single gains, so each is given as its share of a profile, before and after.

| Change | Share |
|---|---|
| A kernel evaluates only the steps between the first and last sample of its series. A cohort spans whole blocks, about four lifetimes | Extrapolation, 7.8% of fleet rates, to about 4% |
| A window's bound is predicted from the previous step. Dividing each timestamp remains for up to 3 samples a step | 13% of single-series metrics, to about 5% |
| The shards of a scan share whether rollups fit. At 60 s a rollup is 3 hours wide, so each shard tried them in vain for hourly steps | 15 to 18%, to under 1% |
| Frames with a stale marker take the vector decoder | 3.8%, to 0.3% |
| A histogram frame with one layout decodes straight into its run, with room for vector loads past its end | The scalar decoder, 11% of a native p99, and the map of columns, 7%, left the profile |
| A window without resets subtracts two rows of columns; a sum adds a span as one vector | Prometheus's `Sub` was 12% of a p50 at 1,440 steps, and sums by bucket 22% |
| Tables merge and round only the occupied range of a row, and the first table of a fan-out is adopted | 20% of per-pod panels, to about 9% |
| `sum(histogram_count(rate(x)))` is compiled as `histogram_count(sum(rate(x)))` | 7 days: 6,360 to 730 CPU-ms, one pair |

## What failed

- Reducing every step of `max_over_time` as a vector was 4 times faster at 60 samples a step, and 2.7 times slower at one, which is
  what most panels have. `BenchmarkPartition/rebuild/maximum` showed it after it had landed. Both loops now exist.
- I expected the list of blocks to slow recent reads of an old node. Reads now stop at the first old block, but at 47 files a partition no gain was measurable.
- `BenchmarkPartition/pane/alerts` was reported 15% slower than at 67b4063. In one simultaneous pair it now takes 82.6 ms a pane against 81.5. No cause was found.

## A node of 13 months

900 active series at 60 s, with daily churn. Medians of three restarts.

| | 2 days | 395 days |
|---|---|---|
| Files | 390 | 3,034 |
| CPU-ms until ready | 159 | 354 |
| CPU-ms: a first-seen panel of an hour; its pods | 3.7; 1.0 | 3.6; 1.4 |
| Anonymous MB after 200 requests | 30 | 50 |

The restart and the memory follow the files. Creation is in [store-ended-series.md](store-ended-series.md).

## Not built

| Idea | Why not |
|---|---|
| Rows of a table that allocate only their live range | Allocation is still 13% of per-pod panels, but tiles, corrections and codecs all address a row as dense |
| Decoding only the window edges of a counter | Sums of residuals still visit every sample. The estimate was a fifth of a fleet rate, for a second decoder in assembly |
| Storing instant answers | VictoriaMetrics wins some of those after a restart, but only at a fixed past time, which dashboards do not send |
| Faster regressions | Four compensated sums take 32 vector operations a sample, on two ports |
| A cheaper label call | The profile is flat, at about 10 µs for each of 64 partitions |

A twentieth at the median needs another factor of two. In such a request, decoding is 21%, checksums 8%, planning 8% and the collector 10%.
