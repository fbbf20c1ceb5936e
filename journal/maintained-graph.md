# Maintaining final operators

## Problem

Final operators ran at every refresh. The [answer cache](answer-cache.md) spared the settled steps, but the last 41 were read, bound by labels and ranked again: 0.8 s for an exact quantile of 40,000 series, and 0.5 s for a join with an info series. Kubernetes dashboards are made of such panels.

## Options

| Option | Outcome |
|---|---|
| Evaluate only the steps that changed | Not built: late samples touch a few groups at nearly every recent step |
| Run the matrix operators on the changed groups | Not built: each new step would hash all labels again |
| Push deltas from the owners through the operators | Not built: each node would need versions, and all consumers one order of epochs |
| Read cells in place, by row number | Not built: it saves a copy, but a join's inputs have different owners |
| **Memoize each node on immutable columns** | Chosen (39d2768) |

A column is pages of 128 points. Steps and epochs share equal pages, so a node finds its changes by comparing addresses, and an info series takes almost no memory per step. Only sources know about epochs. Only sources and results hold labels; an operator keeps 128-bit hashes and integer arrays. Rows are appended until most have ended, and then everything is bound again.

A group of 64 or more members keeps a state per step: an exact sum, the k-th value, or the 48 values around a quantile. The graph never builds an error. It gives such data to the ordinary evaluator, which is also the reference in its tests.

## Gain

`BenchmarkRefresh`: one-hour panels over 40,000 containers of 20,000 pods, three nodes in one process, `-cpu 8`, on an idle AMD EPYC machine. da79500 and 3364cdc alternated three times; the commits also differ in tiles and operators. Ranges, in ms:

| Panel | Refresh, before | After | First, before | After | Pane close, before | After | Heap, MB |
|---|---|---|---|---|---|---|---|
| `topk` of pods | 17.7-19.4 | 1.2-1.7 | 487-629 | 426-464 | 14-16 | 13-19 | 107 to 113 |
| `quantile` | 792-877 | 1.4-1.6 | 1,722-1,853 | 689-981 | 30-32 | 29-31 | 131 to 147 |
| Join with an info series | 424-540 | 1.6-1.8 | 1,470-1,743 | 948-1,190 | 36-47 | 40-43 | 199 to 226 |
| The join inside partitions | 0.19-0.29 | 0.47-0.54 | 346-459 | 410-583 | 29-38 | 31-32 | 197 to 211 |

The last row got slower, by a quarter of a millisecond. I did not profile why. The heap includes the whole hour of every summary, which the benchmark pins.

Each part by itself, by removing it. Refresh in ms, three alternating runs on 4 cores of a machine with a load average of 70:

| Removed | `topk` | `quantile` | Join |
|---|---|---|---|
| Nothing | 1.6-1.8 | 1.7-1.9 | 1.8-3.1 |
| Computing a pane before its publication | 3.9-4.7 | 8.4-9.4 | 15-18 |
| The nodes; only the result is kept | 26-28 | 59-68 | 157-179 |
| The states of large groups | 1.6-1.9 | 1.7-2.0 | 2.0-2.3 |

The group states show no gain here, where a late sample changes about two steps of groups of at most 20,000. Their gain on larger groups and longer corrections is unmeasured. Joining and summing in row order (7996011) is within the noise here too. On 100,000 pods held in memory it took a first evaluation from 7.0 s to 4.0 s (one run each, loaded machine).

## Where an info join runs

Sending the mapping to the partitions was not built. The last row bounds its gain: there the info series already lies beside its pods, so nothing is sent. It would at best make a first evaluation 2.4 times faster, a pane close a quarter cheaper, and the heap 7% smaller. It would cost a second fan-out in every epoch, a mapping for every step, and corrections in all partitions after one late info sample. The join stays on the owner. The first evaluation is the case for the other design.

## What went wrong

- **One price for a whole answer.** With real clients, 1,144 answers were dropped in 90 s, and 119 stayed. The result saves five sixths of the steps in a few kilobytes, and the nodes take the memory. They are now priced apart (bef574e), and the value includes the counted cost of the reads.
- **Native histograms lost their cache,** because the nodes handle only floats. Such answers now keep their result (172439c).
- **A panel for one node joined its whole cluster,** privately, because `node` comes from the info series. A filter node lets all of them share one join (99ba0e6).
- **Equal queries waited for each other and then read at their old epoch,** which the tiles may have left. I removed that wait (f99735e). A full-size cold start on three machines then showed the opposite problem: 28 GB of input matrices in 100 s, and a quarter of all CPU in producing them. New queries now use the sources that exist, wait for a slow load of the same inputs, and take a new epoch afterwards.
- **A load died with its client,** and its successor had even less time. A load that others wait for now runs up to the query timeout.
- **Stored points invalidate themselves.** Each store of a recording rule changes that name's settled steps, so a panel would read its stored part again every 5 minutes. That part is now read once, and prepended to the answer of the rule's expression. I found this by reading; its gain is unmeasured.
- **One node was the home of most joins,** with 318 MB of graph against 40 and 68 MB, because it owned their left operands. Choosing between both owners by their shared matchers gave 214, 144 and 26 MB (2,000 hosts, one run each). But half of the joins then received their varying side, at 8 bytes a point, instead of a constant info series, at one bit. Separate machines turned out to be bound by the network, so a join runs on the owner of its "many" side again. That gain is computed, not measured.
- **As a cache, the graph was evicted in proportion with gigabytes of tiles.** `--summary-memory` bounds it, so it is now an ordinary account.

## Pages under churn

At half of Kubernetes with high churn, the graph's pages took 3 GB. With 1% of the pods replaced per pane, three quarters of an info series' pages differed from their predecessors, so the sharing had stopped.

A page is now 64 rows: a pointer to values, and a mask of the present rows (53de295). Pages that differ only in presence share their values. `topk`, `and` and a product with an info series share those of their input. For that, a join's output rows have the offsets of its "many" rows, and operators bind a row at its first point. A match group that breaks the alignment, such as a pod that moves to another node, is evaluated by itself.

`BenchmarkChurn`, `-cpu 8`, three alternating runs on an idle AMD EPYC machine. It then subtracted the time of its fixture's reads. It no longer does: reads now overlap, so that showed a fourfold gain per pane that the CPU time did not confirm.

| Commit | 21 first evaluations, ms | Pane, ms | Correction, ms | Counted MB |
|---|---|---|---|---|
| 193d655 | 1,881-2,219 | 27-38 | 8-12 | 140 |
| 53de295 | 818-980 | 28-39 | 9-11 | 86 |

Wrong guess: that panes would get cheaper too. The first evaluations also gain from an index that all filters on one label share, which was not measured separately.

Not built: reusing the numbers of ended rows. Refreshes in progress read labels through those numbers. So a source is still renumbered once half of its rows have ended, and its operators bind again. They do that in the background, before the new source replaces the old. In a request, it had taken 81 ms on a fifteenth of the fleet.

Hash indexes were 1.1 of the graph's 4.8 GB on full Kubernetes. A source now builds one only when its summary changes its numbering, and a join only for the match groups whose output labels can collide. A review found that empty reads could evict the one translation that such a source depends on, which would have counted its rows twice.

## Sharing reads

Full Kubernetes collapsed after a cold start: reading and decoding tiles took 66 of 534 CPU-seconds, and the operators that use them 30. Only first evaluations waited for each other. After a slow pane close, the 240 panels over the joins by node each read the same missing steps. And a query that timed out on one input discarded the others.

Now each source has its own fetches. A refresh waits for one that has at least half of its missing steps, and at most four times as many. A fetch turns its matrix into pages at once, and outlives its client if others wait. The size of a new source is unknown, so every query with final operators begins on the graph. That made Prometheus's suite find two old bugs: a lost annotation of `rate` over a subquery, and a division by zero over native histograms.

Sources read their rows in memory order. In a later cold start, sorting them had taken 11 of 427 CPU-seconds.

## The corpus

`panedb loadgen shapes --hosts 100` (770,000 series), one node on 4 cores of a machine with a load average of 80, one run of 62 s. Of 733 shapes, 731 had a median refresh within 25 ms. The other two, at 32 and 26 ms, are instant rules with many selectors: the API server's availability, and pods that are not ready. The median first answer took 123 ms, and the slowest 4.5 s, with all shapes starting together. The query engine, reads included, had 4% of the CPU. No checked answer was wrong.

## Wrong answers that a review found

A script compared a three-node cluster with a node that maintains nothing, through late samples, stale markers, deletions, imports, kills and a moving retention cutoff. Both bugs were in the evidence that settled steps are unchanged, not in an operator.

- **Retention.** `sum(sum_over_time(x[2h]))` can be read from tiles of 15 s sums. The read reported the oldest valid time of one such pane, so a panel kept steps whose windows had lost samples. The read now adds the reach of its derivation.
- **Deletion of recorded points.** Only the partitions that an expansion reads confirm its prefix. A rule over one instance can store its points in another partition, whose deletions went unseen. Such a query now keeps no prefix.
- **Late samples of an earlier rule.** With `--max-lateness 1h`, after a rule changed from `sum(x)` to `sum(y)`, a sample of `x` that was 42 minutes late never reached the panel, since only the changes of `y` confirm its prefix. A prefix is now kept only once its steps before `ExactFrom` are stored and outside the lateness window. Until then they are read at every refresh. Confirming them by the inputs of all earlier rules would spare that read, and was not built.
