# Layout and versioning of maintained cells

[packed-tiles.md](packed-tiles.md) continues this entry.

## Problem

A panel reads up to 600 groups by 241 steps out of 3,600 groups, and should take under 1 ms. Reads must keep their epoch while the owner advances. Late samples arrive in every epoch and change cells of the last 40 panes or more.

Figures are from `BenchmarkHistory` in `internal/cell` (16 summaries in rotation, so not in cache) and `BenchmarkRead` in `internal/summary`, on a shared EPYC virtual machine with other load.

## Options

| Option | Read | Epoch with late samples | Outcome |
|---|---|---|---|
| One immutable array per pane, copied on write (the starting design) | 241 scattered accesses per group | Copies about 40 columns: 2.9 MB per summary every 2 s (calculated) | Not built |
| One ring per group, updated in place, with the overwritten cells kept per epoch | One sequential run per group | Copies only the corrected runs | Chosen |

The ring pays at a pane close, which writes one cell in each ring: 0.9 to 1.0 ms for 3,600 groups, once per 15 s. A read of 600 groups takes 0.72 ms with scalar rounding and 0.54 ms with AVX2 out of cache, and 0.34 to 0.45 ms in cache. A read at an earlier epoch is slower only for the groups that were corrected since.

## Changes, each by itself

Old and new binaries ran alternately, three times each.

| Change | Before | After |
|---|---|---|
| Prefetch the next source row in a roll-up of 3,600 groups | 4.2, 4.3, 4.1 ms | 2.5, 3.0, 3.4 ms |
| The same prefetch in a direct read of 600 groups | 0.45, 0.34, 0.38 ms | 0.38, 0.44, 0.42 ms: no gain, removed before it was committed |
| Slide sketch windows over dense counts (6 groups, 40 panes per window) | 9.2, 8.6, 7.8 ms | 1.8, 2.2, 2.2 ms |
| A flat array of each top-k cell's entry threshold (6,000 series, 241 steps) | 6.3, 13.4, 6.4 ms | 3.7, 3.6, 2.6 ms |
| Branch-free bucket search when adding to a sketch (one run each) | 62 ns | 38 ns |
| Copy floats to and from the wire as bytes, remote read of 600 groups (one run each) | 4.1 ms | 3.4 ms |

The losing sketch design merged and retracted sorted bucket lists pane by pane. It is in 00d1d0e ("Add the versioned history of a maintained summary") and was replaced in 5fb84d3.

A remote read of 600 groups misses the 1 ms goal. It moves 1.1 MB through TLS and allocates 5 MB. Running the final operators on the owner would cut that twelvefold for a `histogram_quantile` panel. That was done later: [query-forwarding.md](query-forwarding.md).

## Corrections of min, max and top-k

Marking every touched cell would recompute in every epoch. The partitions instead return the changed points at both epochs as two ordinary tables, and the owner decides:

- Min and max are unknown only if the retracted extreme equals the cell's and the added one is less extreme. A constant gauge, where every series ties, therefore recomputes nothing.
- A changed series that is in a top-k cell is also in the top k of the changed series, so the retracted table names it. The new cell is right if it is full and its last member ranks no lower than the old last member, or if the old cell was not full.

Only the dirty groups are rebuilt, before the update becomes visible.

## A wrong answer found by reading the store's contract

Retention hides samples with no late change, so a maintained cell could outlive its samples and differ from a rebuild. Replies now carry the retention cutoff, and the owner drops the panes whose windows reach behind it.

## Pages

Tables and rings were single arrays that grew by a quarter, with a copy. On 128 one-core nodes that was 30% of the CPU of a cold start. Both are now pages of up to 32,768 cells.

| Change | Before | After |
|---|---|---|
| Paged tables, and replies merged from their bytes (`BenchmarkMergeAtRoot`, 1,000 replies, two runs each on a loaded machine; not measured apart) | 7.7 and 9.1 s, 10 GB allocated | 1.5 and 1.6 s, 16 MB |
| Paged rings, read of 600 groups (`BenchmarkHistory`, three runs each on a quiet machine) | 0.51 to 0.56 ms | 0.44 to 0.65 ms |
| The same, roll-up | 0.45 to 0.48 ms | 0.47 to 0.49 ms |

Paged rings are no faster. They are there so that a new group does not copy all rings under the write lock.
