# One pool of labels

## Problem

In a full-size heap profile of 3be9870 (Kubernetes, 60,000 hosts, three nodes), 21.1 GiB were live. The labels of tiles took 2.2 GiB, and the
operators' dictionaries 2.6. The graph's sources had a pointer per row for the collector to follow, and kept replaced dictionaries alive.

## Options

| Option | Outcome |
|---|---|
| One ID per label set | Not built. Summaries group by different labels, so few sets are equal, and a node owns only a third of the groups that it evaluates |
| A table of pairs per dictionary | Not built: each per-pod summary would still hold every pod name |
| Reference counts, or reuse of IDs | Not built: a stale ID would give wrong labels |
| One append-only pool of pairs, replaced by a copy | Chosen (`8696fb9`). A set takes about 3 bytes per label, and old views stay valid |

Expanding the labels at each read would have added several GB of garbage per minute, by estimate. So a matrix can defer its labels, and the graph and the wire
expand only new rows. The dictionaries of rules stay plain, because their evaluator reads every label at every step.

## Measurements

Kubernetes, one node, 3,500 hosts, 900 panels, 15 minutes of history, 60 s measured after 100 s. The binaries ran side by side on four shared cores, with
three seeds. The first run of the first binary failed to start. Accounts are tiles, graph, bindings, dictionaries and the pool.

| Version | Accounts, MB | Peak anonymous GiB | CPU-seconds in 45 s |
|---|---|---|---|
| Before `8696fb9` | 756, 803 | 2.49, 2.56 | 14.4, 15.1 |
| `8696fb9`: the pool, [narrow rows and streamed saves](packed-tiles.md#narrow-rows-and-short-locks) | 616, 639, 634 | 2.26, 2.20, 2.26 | 16.8, 15.4, 15.7 |

Single heap profiles of these runs showed no gain (973 to 995 MB, then 786 to 1,044): they include what was in flight at one collection. At full size, with
other changes in between and one run each, the same structures fell from about 5.2 to 2.5 GiB, the live heap from 21.1 to 18.4, and anonymous memory from 544 and 597
bytes per series copy to 495. The goal is 300.

**The pool costs time.** Adding a set of three labels takes 610 ns instead of 280 (`BenchmarkList`), in two more cache misses. The package was 7% of the CPU of a full-size
cold start, against an unmeasured share for the code that it replaced. Prefetching batches of rows is the next step.

## What failed

Queries that compute distinct label values filled a node of 256 MiB, which then refused most reads.

| Attempt | Result |
|---|---|
| Count only the pool as a whole | Tiles and sources looked small, so nothing evicted them |
| Charge a pair to the list that added it | A source outlived that list. Stored views also kept every replaced pool alive |
| Charge all users of a new pair | Compaction doubled the pool: 251 MiB |
| Limit the pool to 1/32 of the memory limit; beyond it, lists hold and count their own pairs | Kept (`fd92154`). 1 of 561 reads was refused, as before the pool |

## Wrong guess

The profile showed cached dictionaries being copied at 0.6 GB a minute, and I suspected a loop with corrections. A log of the replacements showed only a cold start: the
first call had bound few partitions, and the next looked like churn. Abrupt growth now resets the baseline. That gain was not measured.

## Not built

One copy of the cells for tiles and graph. The largest sources filter or roll up their summaries, so they hold other values than the tiles. Each is now 2.1 GiB at full size.
