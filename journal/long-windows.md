# Windows of hours to a month

## Problem

A lookahead scanned its whole window every 8 panes, and above 12 days there was none. A burn-rate rule over 30 days decoded 86,400 samples a series at every step.

## Options

| Design | Verdict |
|---|---|
| Block headers and two edges at every step | Built, for first reads. Alone it costs 58 to 81 µs a series: a block with a counter reset is still decoded |
| The same at every recording | Not built: an eighth of that is still 60 times a 5-minute window |
| Sums of increases per pane | Impossible: Prometheus adds the resets one by one, and the rounding shows |
| A digest of the interior that slides with the window | Built |

A digest has the count, first and last sample, and either the resets, the exact two-word sum or the extreme of a series between two times. A recording scans both edges anyway, so it adds the samples that enter and removes those that leave. Two substitute samples then stand for the digest, and the usual recorder and replayer do the rest. A first read was a lookahead that is used once; it now [reads rollups](long-ranges.md).

- The interior ends 10 minutes before the window, so that few late samples invalidate it.
- It starts 10 minutes after the retention cutoff. Samples that have expired can no longer be read, and so cannot be removed; `rate(x[30d])` with 15 days of retention needs this at every step.
- An extreme cannot be removed. The digest keeps its latest time, and is computed again when that leaves, which for a monotonic series is every recording.

## Measurements

`BenchmarkLongWindow`: `rate` of 480 counters at 30 s that restart about weekly. The method is that of [operator-churn.md](operator-churn.md); ranges of three alternating runs.

| Window | Step before, µs | Step after, µs | First read before, ms | After, ms |
|---|---|---|---|---|
| 5 m | 62 to 71 | 48 to 64 | 0.12 to 0.15 | 0.14 to 0.15 |
| 6 h | 90 to 175 | 71 to 110 | 0.76 to 0.87 | 0.72 to 1.00 |
| 30 d | 65,000 to 74,000 | 101, 141 and 539 | 61 to 78 | 28 to 39 |

A step over 30 days still costs about twice one over 5 minutes, since its left edge is in the middle of a large block. A first `avg_over_time` over 30 days, which accepts every header, fell from 98 to 169 ms to 18 to 30 (three alternating runs, shared machine).

## Not covered

`predict_linear`, `deriv` and the deviations round at every sample in an order that depends on the step, so no digest gives Prometheus's bits. Sharing the sums of timestamps between the series of a scrape took `predict_linear` from 636 to 513 ns a point with three series a host (one run). Quantiles, `changes` and `resets` also scan their windows.
