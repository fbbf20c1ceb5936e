# Process memory

## Problem

Beside the peers, resident memory peaked at 1.8 GiB for 1.55 million series, 1/3.6 of the best peer's
against a goal of 1/4. The peak followed the history load by minutes. A heap profile taken after the
load had 574 MB live, of which 323 were the decompressed bodies of 512 pooled requests. With as much
garbage again, and a collection only every two minutes at the live rate, the heap stayed at 1.1 GB.

## Changes

One run each on a shared machine, 3,000 hosts.

| Change | Measure | Before | After |
|---|---|---|---|
| Release a body once it is decoded; decompress it again if a key is needed | Anonymous memory 45 s after a load | 1,330 to 1,400 MB | 310 to 730 MB |
| Garbage in proportion to the allocation rate, at least 128 MiB | The same | 600 to 730 MB | 300 to 480 MB |

With both, the resident peak under queries was 1.46 GiB, in the cold start. Half of its heap was
garbage, so the first GiB of the live heap now allows only half as much garbage.

Only remote write 1.0 with sorted labels releases its body. The other formats build their keys, which
would take a second decoding.

Wrong guess: the first version collected every 8 s, because the heap is mostly large arrays. At full
size it also has 5 million small objects, a collection takes over a CPU-second, and collecting and
sweeping reached 13% of a profile. The period is now 20 s. In the steady state, with garbage at half of
a live heap of about 3 GB, the two still took 0.7 of 7.4 cores while a node used 250 of its 400 bytes
per series. So the heap may now grow to a fifth of the memory limit.

Not done: dropping the mapped pages of blocks after a read would take 0.4 GiB off the resident figure.
It frees nothing, since they stay in the page cache, and the next read would fault them in again.

## Budget

Each column is from one heap profile and the metrics of that moment.

| Part | 3,000 hosts under queries, MB | Full Moraine in its cold start, bytes per series copy |
|---|---|---|
| Heads | 145 | 92 |
| Window starts kept between pane closes | 110 | 94 |
| Other live heap: bindings, cells, requests | 173 | 76 |
| Garbage, heap fragmentation, idle slabs | 217 | 96 |
| **Anonymous** | **645** | **358** |
| Mapped blocks and index | 518 | As far as the page cache allows |

## Garbage

A full-size node allocated 310 MB/s, half of it for tables of cells that grow one group at a time.
`append` grows a large slice by a quarter, and so allocates five times its final size. Doubling the
first page instead, with 3,000 hosts and 1,000 panels side by side for 60 s: 1.95 GB allocated before
and 1.48 after, in 17.1 and 15.1 CPU-seconds. Next are block writing (8%) and received frames (7%).

## Headroom by the collector's cost

A period of 20 s ignores what a collection costs. With real clients, a node kept 3.1 GB of garbage to
avoid collections of under a CPU-second. The collector needs `rate * cost / garbage` cores, so a price
for memory gives the least total at `sqrt(rate * cost * bytesPerCore)`. The goals allow about 6 GB per
core. Cores matter more, so the price is 16 GiB.

Single readings of one full-size node each, in bytes per series copy. Caches and heads changed in between.

| Part | Real clients, before | After | Kubernetes, after |
|---|---|---|---|
| Heads | 108 | 89 | 62 |
| Bindings and lookaheads | 103 | 72 | 64 |
| Tiles and graph | 22 | 22 | 139 |
| Other accounts | 15 | 15 | 27 |
| Garbage, fragmentation, idle slabs | 133 | 85 | 170 |
| **Anonymous** | **381** | **283** | **462** |

The Kubernetes node with the most tiles had 667. Collections with real clients rose from 1 or 2 in 20 s to 3.

With 3,000 hosts on a shared machine, the resident set was still 1.2 GiB, of which 0.45 were mapped files.
A checkpoint now releases the pages of blocks that are over 70 minutes old, which bounds that part but
does not change such a short run.

## Three overruns on an overloaded machine

Two memory tests failed once the machine's load was three times its cores. Both reproduced there.

**Held tiles.** A read of one day of 200,000 sparse series takes hundreds of scans, and holds all their
sets until the last. The budget counted those as evictable, and no longer at all 10 s after a merge. Empty
tiles also got a row per group. Held sets now count as required memory, and empty ones allocate nothing per group.

**Garbage of refused reads.** Of 100 concurrent rebuilds, most allocate part of a table and are then refused:
1.5 GB in a few seconds, while the starved collector fell behind. Finalizing a table was not reserved either.
It is now, the soft limit is 80% instead of 85%, and reads are refused above 85% of measured memory.

| Shared machine, MiB | Limit | Before | After |
|---|---|---|---|
| Held tiles: peak live heap, 3 runs each | 1,024 | 679, 692, 1,678 | 252, 471, 473 |
| Concurrent rebuilds: peak anonymous memory | 256 | 222 to 290 (11 runs, 3 over) | 197 to 248 (24 runs) |

The changes were not measured separately. The guard is no hard bound: granted reservations still allocate.

**Joined steps.** With those fixed, 1 of 6 long reads still reached 2,402 MiB. A matrix gives every row every step,
so joining small sparse parts can be far larger than the parts, and the graph joined slices, chunks and settled
steps with no limit. The graph and the join of segments now apply `--query-max-memory`. 8 runs then peaked at 583 to 708 MiB.

## The page cache, and collections on time

The index and the last 70 minutes of blocks now count against caches and summaries, as far as the machine has no memory for them outside the limit. They are counted
by size, because their resident pages shrink just when they are displaced. The charge ends at a quarter of the limit, since 70 minutes at full size are an estimated 10 GB a
node. No run under a cgroup limit has tested this.

The headroom is checked every 200 ms instead of every 2 s, the cost of a collection is capped by the process's CPU time, and a reply of many tables is allocated once.
Together with larger tiles, at 3,500 hosts and three seeds side by side, peak anonymous memory was 2.12, 2.38 and 2.25 GiB before, and 2.10, 2.27 and 2.22 after. That is within the noise.

Garbage and free spans are still over half of such a process. Halving the price of 16 GiB per core would, by the formula, save 2 GB at full size and cost 0.16 cores, so it stays. Allocating the
graph's pages in slabs would shorten marking, but one corrected page would keep its old slab alive. Neither was built.
