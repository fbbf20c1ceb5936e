# Packed tiles

## Problem

At half of Kubernetes, cells were 7.4 GB of a 19.6 GB heap. A cell took 12 or 20 bytes, also in panes that its tile did not hold, although a third of
the rows never change. Appending a pane missed the cache two or three times per group.

## Options

| Option | Outcome |
|---|---|
| Compress a tile once it is immutable | Not built. The large summaries keep only their live tail, which is mutable |
| XOR-encode each row | Not built: rates have no redundancy, and a correction would rewrite its row |
| Three forms of row, promoted by writes | Chosen (`2e7f805`) |

| Form | Holds | Bytes per cell, tiles of 32 panes |
|---|---|---|
| Constant | One value and count, and a mask of panes | 0.5 |
| Varying | One count, and a slot in an array per pane. A sum's rounding error is a float32, where that is exact | 8.5, or 12.5 |
| General | The former layout: sums of over 32 series, changing counts, sketches, top-k and histograms | 12.5 to 32.5 |

Arrays per pane were rejected in [maintained-cells.md](maintained-cells.md) because of reads of whole rows. Most reads now
take only the newest pane. Whole-range roll-ups of varying rows did become slower, so large sums stay general.

A recomputation after late samples now compares packed rows, and keeps undo cells only for those that differ.

## Measurements

Three alternating runs on a shared machine at a load average of 50. Packing saves memory and **costs time in reads**:

| `BenchmarkHistory` (sums of 3 series, 241 steps) and `BenchmarkManyGroups` | Before, ms | After, ms |
|---|---|---|
| Read 600 groups | 1.4, 2.4, 1.4 | 2.2, 1.9, 1.5 |
| Roll up 600 groups | 1.1, 0.8, 1.0 | 4.9, 3.5, 4.0 |
| Read one pane of 300,000 groups in label order | 19, 19, 17 | 31, 32, 30 |

At full size, the CPU limits of 245,000 containers fell from 288 to 80 MiB, most of it now labels. All reads of tiles take 3% of the CPU (one run).

## Not built

The graph keeps the unsettled steps of its sources, and the tiles keep them too: 3.2 GB of varying cells at full size. Tiles that
only the graph reads could keep a few panes, if a corrected group could be rebuilt without scanning its whole metric.

## Narrow rows and short locks

| Change | Reason | Gain |
|---|---|---|
| A varying row whose values all fit a float32 takes 4.5 bytes per cell | Counts and sizes in pages have under 24 significant bits. An XOR window per row would save an eighth on rates too, but needs repacking after corrections | At full size, 2.87 GiB of columns became 2.06 and 0.35 (one run each) |
| Tiles have 32 panes from 16 panes of history on | The 16 bytes per group and tile were 0.9 GiB | Not visible by itself in runs of 3,500 hosts |
| A save encodes one row at a time, at a fixed epoch | It copied all cells to a table under the read lock. A waiting commit then blocked every reader | 1.1 GB a minute less allocation, by the earlier profile |
| Loads and reads release the lock every 32,768 cells | The same | The machine was too busy to show a change of the p99 |

Saves were suspected of the full-size p99 of 43 to 80 ms. They are not its only cause: after this change it was still over 100 ms, on a machine with other load.
