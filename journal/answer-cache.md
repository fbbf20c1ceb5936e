# Reusing the settled steps of an answer

Superseded by the [maintained graph](maintained-graph.md).

## Problem

With every summary maintained, a refresh still read, rolled up and ranked all 241 steps. Replaying the 3,000-host mix one query at a time, the slowest panels were top-k queries over 300 services, at 12 to 23 ms each, and they set the p99.

## Options

| Option | Outcome |
|---|---|
| Cache whole answers by epoch | Not built: there are about seven epochs between two refreshes |
| Invalidate exactly the corrected steps | Not built: with 0.1% of scrapes up to 9.5 minutes late, a fleet summary changes far back in most refresh intervals |
| Trust that steps older than the lateness window never change | Not built: retention and the stored points of recording rules do change them |
| **The same, confirmed by the owner** | Chosen (7b71f00) |

A history keeps one number: the oldest epoch since which it has visited every epoch and corrected nothing outside the lateness window. If the cached answer is not older than that, and the history still covers its first step, the owner returns only the later steps. A new or re-warmed history vouches for nothing before its own first epoch. So the cache adds no assumption about who writes what.

The planner still sees the whole range in the usage statistics. Otherwise it would retain only 10 minutes, and every cache miss would be a rebuild.

## Gain

One node, 3,000 hosts, each query of the mix once, summed per class. The load average was 150 to 500 and the runs were not alternated, so only the fleet row is a clear change.

| ms | Before, two runs | After, one run |
|---|---|---|
| 40 fleet panels | 147, 145 | 56 |
| 80 service panels | 99, 113 | 69 |
| 80 host panels, which are mostly rebuilt and so not cached | 117, 95 | 89 |

On a quiet machine, in three alternating runs of cc1a11c and aeb9684, the repeated fleet p99 fell from 17.2, 22.2 and 16.7 ms to 9.3, 10.8 and 7.3 ms. Those commits also differ in the float printer, the planner and the operators.

Rebuilt queries are not cached, because no owner can vouch for them.

## Refreshes that still missed

Per-query timers on three machines (60,000 hosts of 250 series, 4,000 panels) showed that most of the slowest percent of fleet panels were full evaluations of `topk(k, histogram_quantile(...))` over 3,600 rows: 25 to 50 ms, against 3 to 6 ms with cached steps.

| Cause | Fix |
|---|---|
| At a step of 30 s or more, the read took the last hour from the summary with 15 s panes and the rest from a wider one. Only a read of one summary is confirmed | A summary that retains the whole range comes first |
| One of 300 histograms was not monotonic at some step, which is an annotation | The cache keeps each such repair, and replays those in the range |
| A top-k by instance is a dense matrix of hundreds of rows, nearly all absent, and could exceed the 1 MiB of an entry | Entries hold runs of present points |

I first suspected the annotation for all of them, and then the planner. Repeating one query by hand showed a slow answer with no annotation, and no rebuilt step.

Not built: confirming the settled steps of a rebuild. A rebuilt one-host panel takes 0.3 ms, and only 2% of service panels were rebuilt.
