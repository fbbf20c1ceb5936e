# Label reads inside partitions

## Problem

In a full-size Kubernetes profile of 8f97ccb4, the operators, the search for overdue inputs and the writing of blocks took 102 of 316 CPU-seconds.
The profile is flat: the largest function has 4.2 s. These parts did more than their results need:

- A revision of an alert selected its pods by copying and comparing one label of every series of the metric: 4.6 s.
- The labels of returned rows took 6.8 s, and 35 of 699 s in the cold start. The first sixteenth of each shard was read series by series,
  although the number of rows was known, and each label set was copied three times.
- The tracker built the labels of a group again whenever they differed from those of the previous series, and searched a list from its start for each irregular series.

## Changes

Ranges of three runs, old and new alternately, on a heavily loaded machine. None was measured at full size.

| Change | Benchmark | Before | After |
|---|---|---|---|
| A key set is looked up in the index: 10 pods | `BenchmarkKubernetesIndex`, ns per series of the metric | 125 to 136 | 15 to 20 |
| 100 pods | | 140 to 146 | 19 to 25 |
| 1,000 pods | | 160 to 167 | 61 to 65 |
| Loops announce their row count, and labels are encoded once (measured together) | `BenchmarkPartition/instant/rows`, ns per series | 1,479 to 1,547 | 1,193 to 1,260 |
| | `instant/pairs` | 2,373 to 2,509 | 2,127 to 2,460 |
| | `instant/groups` | 244 to 280 | 252 to 261 |
| The tracker merges its lists in one pass and caches projected labels; `runs.Subtract` is the same on both sides | `BenchmarkTracker`, ns per pod and pane | 715 to 795 | 695 to 739 |
| The same, with the sizes of groups | | 901 to 1,003 | 824 to 882 |

The key set's "before" is a copy of the old loop in the same benchmark. Three small changes have no measurement of their own: `runs.Subtract` skips equal runs,
a matcher whose pairs are known filters rows without reading values, and a seal lists its series without a write barrier for each.

## Wrong guess

The first lookup was no faster, at 105 to 136 ns. The benchmark's key set included the empty value, which no postings list, so every value was read again.
Such a set now compares the pair numbers of the rows. That path has not been timed.

## Not built

| Option | Cost in the profile | Reason |
|---|---|---|
| One scan for the tracker and the lookaheads | 4.0 s for the tracker's | They read different ranges, and the tracker includes the open panes |
| Fewer merges of recent blocks | 6.2 s | Reads of the last hour would decode more short frames |
| Hashing `without` groups by distinct label | At most 10 s of the cold start | Not tried |
