# The operators after two full-size profiles of 0.7.0

## Problem

At 60,000 hosts on three nodes, 60 s took 287 CPU-seconds with real clients and 296 on Kubernetes. The goals are 180 and 210.

| CPU-seconds | Real clients | Kubernetes |
|---|---|---|
| Recurring evaluations | 93 | 32 |
| Of those, replays; extensions; recordings | 29; 15; 10 | 3; 5; 4 |
| Uncached evaluations | 21 | 19 |
| Corrections | 15 | 5 |
| Marking by the collector | 10 | 19 |

With real clients, half of the rules query a minute back, each at a phase of its own. With [ten fleets](ten-fleets.md), extensions were 8% of all CPU.

## Method

Two single nodes ran side by side on four shared cores: 4,000 hosts in 6 partitions, 800 rules, 1,000 panels, 15 minutes of history, and a profile of 60 s after 70 s.
Partitions then have about their full size, but the cost per request weighs far more. The base is `72f8eb7`. No change was timed alone; each row is the function that it touches.
**Nothing was measured at full size.**

| Real clients, CPU-seconds, three seeds | Before | After |
|---|---|---|
| Whole process | 22.8, 23.5, 21.9 | 21.9, 23.0, 21.3 |
| All evaluations | 8.0, 9.0, 7.9 | 6.6, 7.5, 7.0 |
| Extensions: one per pane, up to the watermark, instead of one per request | 1.29, 1.22, 0.92 | 0.52, 0.57, 0.48 |
| Finding the rows of a narrow selector from its positions | 0.24, 0.37, 0.27 | 0.03, 0.05, 0.01 |
| Selections: no count or comparison of an unchanged list | 0.17, 0.16, 0.18 | 0.08, 0.05, 0.02 |
| Keyed corrections: the postings of the instances first, and no compiled pattern | 0.21, 0.17, 0.27 | 0.11, 0.13, 0.13 |
| Inner sums in one loop | 0.26, 0.28, 0.34 | 0.19, 0.19, 0.24 |
| Recordings, which got **slower**, probably because they too reach the watermark | 0.72, 0.64, 0.61 | 0.91, 0.81, 0.70 |
| Replays in one pipeline: **no gain** | 1.97, 1.86, 1.71 | 1.89, 1.93, 2.10 |

Replays now take the cache misses of the passes over all runs that an unchanged lookahead skips. On Kubernetes no gain was measurable: evaluations took 3.2 and 3.2 CPU-seconds
before, and 3.6 and 3.1 after. Anonymous memory differed by less than its noise in both workloads.

**The limit of the cache** is a third of the budget instead of a fifth. On a node of 1,700 MiB, where the old limit left 9 million series a minute without a lookahead,
evaluations fell from 10.1 to 7.3 CPU-seconds and the cache grew from 242 to 315 MB (one pair). The part that can displace other caches is about the same.

These follow the profiles, but their gains are unmeasured:

- Selections, late changes, expressions and plans expire when idle. Selections were at their limit, 490 MB, in both workloads, and the others would reach theirs in a long run.
- A new lookahead moves its arrays to one slab. With ten fleets, those outside were 23 million objects and 11 GB.
- Tables reserve their known groups and a margin. One new group had copied a whole table.
- A shard outside the IDs of a new selector or of the late changes reads none of its own, and a head locates its pages in a loop of their own.

## What failed

- **A search of kept samples from the previous run's result** (`047856f`, removed in the commit "Remove the guessed search of kept samples"). I took the 4 CPU-seconds of the binary search for
  dependent loads. Replays took 2.29 CPU-seconds with the guess and 2.20 without, so they probably wait for memory either way.
- **A profile-guided build,** again: 21.4 and 21.2 CPU-seconds with real clients, and 21.6 and 22.3 on Kubernetes, without and with.

## Not built

- About 28% of the lookaheads' bytes with real clients repeat series of another family: those of one service, or shards by `instance` beside plain ones. A service that joined the family of
  its whole metric would visit thousands of shards for each request. Only the few largest would gain, by estimate 1% of the CPU.
- A replay reads five or more cache lines for a run, which often has one series. A layout across runs needs a common grid of sample times.
- On Kubernetes, 4.4 of 15.8 million live objects are pages of the graph, and its page tables and label indexes hold tens of millions of pointers.
