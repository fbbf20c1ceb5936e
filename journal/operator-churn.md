# Pane closes under churn, and reads off the grid

## Problem

- A join or a label rewrite kept whole instances in one shard, and a new series bound its shard again. For a cluster state exporter that was every series at every pane.
- Dictionaries kept ended groups for 2 to 4 hours, as one heap object each.
- An instant query at its caller's own time selected, bound and decoded everything again.

## Method

`go test ./internal/operator -run '^$' -bench 'Partition|Churn|LongWindow|Backlog' -benchtime 1x`, on an otherwise idle 32-thread EPYC with seven benchmarks at once. Old and new alternated, three runs each. "Before" is 7726640 with the new benchmark files. "After" also includes the store's verification of every page that it reads.

| Range of three runs | Before | After |
|---|---|---|
| 20,000 pods at 250% an hour, ns per pod and pane: a join | 4,570 to 4,850 | 1,160 to 1,290 |
| The same, all rows returned | 1,550 to 1,730 | 750 to 870 |
| A sum by pod | 920 to 1,010 | 730 to 780 |
| A sum by namespace | 790 to 850 | 660 to 680 |
| Cached bytes per pod: the sum by pod; the join | 630 to 680; 49 to 62 | 320 to 340; 210 |
| 800 instant queries on one Moraine partition, half of them off the grid, ms per pane | 3,800 to 4,710 | 410 to 490 |
| Moraine's pane close, ms | 196 to 270 | 193 to 225 |
| First-seen `sum by (le) (rate(bucket[5m]))`, 241 steps, ms | 216 to 292 | 176 to 247 |

## What each change gained

Unless stated, these are single runs on a shared machine, both versions at once.

| Change | Gain |
|---|---|
| Shards by the labels that an expression matches on; new series in new shards that merge by size; local compaction | Most of the join's gain above |
| Ended series stay in the lookahead run of their scrape, padded | Sum by namespace 827 to 616 ns and 319 to 163 bytes a pod; join 1,452 to 976 ns |
| Labels of returned rows kept in a dictionary | 1,609 to 661 ns a pod, for 216 more bytes |
| Cached shards for repeated instant queries, over whole metrics | 4,090 to between 700 and 1,200 ms (three runs) |
| Shards of only the selected series, lookaheads for plain selectors, and recordings that start as far back as the slowest reader | From there to between 380 and 410 ms (three alternating runs) |

## Floors

| Stage of the sum by namespace | Estimated floor, ns per live series | Share of the churn profile |
|---|---|---|
| Read one new sample | 20 | 30% |
| Record the window, every eighth pane | 10 | 18% |
| Update the selection | 1% of a match | 18% |
| Edit shards and bind new series | 10 | 15% |
| Replay and sum | 10 | 9% |

The total is over ten times the floor. Ended series stay selected until their window, their block and the selection's slack have passed, and each one splits a batch of the store's scan. I stopped there because at full size the operators then took 0.22 cores a node for Kubernetes' rules, of 2.9.

## Corrections

Correcting a 90 s backlog of half of a partition's hosts takes 1.32 to 1.40 s. Closing those six panes on time for all hosts takes 1.24 to 1.46 s, and computing them again in one call 0.86 to 0.95 s. So a correction costs three times as much per series, and from a third of the series on it reports its steps as stale.

Listing and naming late changes took 21 of the operators' 82 CPU-seconds in a full-size cold start, because every catch-up listed all changes since its own epoch. Lists between consecutive epochs are now kept and chained; in a later run, all work outside the shards took 5 of 63.

## Wrong guesses

- I expected binding to dominate once shards were split by key. Lookaheads did: each ended series split a run in three.
- Splitting an instance by a hash of the key was rejected on paper: at 1% churn a pane, every shard would gain a series every pane.
- Under load a query's epoch is always older than the pane close's. Such a reader may not modify a lookahead, so its window was never added. Only the cluster showed that.
- The first-seen panel did not get the intended factor of two. On a shared machine it was slower: 20% in simultaneous runs, and 1.6 to 2.6 times in alternating ones. Of its profile, 56% is the store (decoding, locating rows, checksums), and 27% the rate, reset and sum kernels, which are at their instruction floor ([operator-batches.md](operator-batches.md)). Labels are 5%.
