# Admitting and ordering the scans for missing tiles

## Never-repeated queries

At full size, of 1,600 expensive queries, 158 timed out and 1 was answered. Each owner admitted 20 s of them at half their
cost, assumed half of all cores for itself, and priced a read of several scans by the first.

| 1,000 such queries in 25 s; 4,000 hosts, 3 nodes on 4 cores of a shared machine; one run each | Answered | Refused | Timed out | Refusal p99, s |
|---|---|---|---|---|
| Full cost, a third of the cores, 10 s (30 minutes of history; the other rows have 20) | 60 | 860 | 80 | 25.3 |
| A read is admitted once, for all its scans | 66 | 884 | 50 | 0.14 |
| 2 s per query shape, and batches of 1 s | 204 | 779 | 17 | 16.3 |
| A split read costs the sum of its scans | 227 | 768 | 5 | 11.3 |

The last two builds also have faster operators and other sources. In the third run, the 12 refusals that took over 5 s were all of one
shape, a `quantile` over single series. Probably its query is evaluated in slices of time, each of which is admitted by itself.
Reads that repeat or share scans may wait 30 s, since a cold start needs that.

## Cold starts

| Cause | Change |
|---|---|
| One scan per tier left the cores idle during its merge | The next starts at the first reply |
| Reads finalized their existing tiles and then waited for scans. They held 2.4 GB, for which the node refused other reads | Cells are read last, and that refusal is gone |
| A scan had at most 30 s of cost, so 40 nodes split every fleet-wide read | 3 s per core |
| On Kubernetes, fleet-wide tables of recorded metrics were priced as tiny, probably from an empty sample. Batches of 114 and 274 summaries took 46 and 31 s | The chosen source is priced, small tables go first, and a light one fails at 32 MiB |

None was measured by itself. With real clients at full size, misses fell from 383 to 38 over these changes, without the last, and those of
other packages. The rest is mostly the scans: each window of a large metric needs one or two groupings on up to four grids.

## Flips

Wrong guess: planned scans raise the p99 by taking every core. In the full-size log, an interval with 16 cores in use had a p99
of 38 ms, and the p99 was over 200 ms before the flip began, while the garbage of the preceding overload test was collected.
So no background class was built, and the scans pause half as long. Locally, with 3,000 hosts, about 2,500 summaries became warm within 20 s.
