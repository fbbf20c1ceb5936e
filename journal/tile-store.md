# Settled results are files on two nodes, checked against one list of changes

## Problem

The older steps of a repeated panel existed only in the memory of its answer, so a restart, a failover or a few idle minutes
scanned them again. Validity was one number: deleting 100 s of one metric dropped the tiles of all.

## Validity

Each partition lists imports, deletions, losses and samples over 10 minutes late as (epochs, time range), by tenant and metric.
Every evaluation returns the lists of its metrics, so checking a stored answer costs no call: the read of its newest steps confirms
the older ones. Nothing is invalidated by a message, so a node that was down or a file that comes back needs no special case.

| Choice | Why |
|---|---|
| A list has 12 entries. Overflow merges the neighbors that span the fewest epochs for their age | A recorded metric gets settled samples every few minutes. Merging the two oldest would blame every tile over an hour old |
| An import or deletion drops the unsettled cells of its metric, and the settled ones that it overlaps | Recomputing in place would unite the range with recent corrections, up to 30 days, inside an advance |
| A partition keeps 16,384 entries; the older half then counts for all metrics | It bounds the manifest |
| Retention is compared separately | It moves at every epoch. Lowering the cutoff is a deletion already |

An answer that begins with stored points of a recorded name still ends at a rewrite of any metric, because the recording rules
do not yet say which metrics its first steps read.

## Storage

These follow from reasoning; the alternatives were not built.

| Choice | Alternative | Why |
|---|---|---|
| One unsynced file per 64 steps, with its key, epoch and cost in the name | A log with an index | A start lists one directory, and eviction frees space at once |
| Answer steps as well as cells | Cells only | A top-k over pods has 20 rows and its cells have 15,000. Loading such cells costs about as much as scanning |
| The owner pushes to the second owner, and a miss asks it for 100 ms | Either alone | A push serves a death, and a fetch a node that returns or gains a shard |
| Cells load on a miss | At the start | The store may be far larger than memory |
| Whole-minute phases get tiles | Any phase | A client that sends `now` has a new phase in every request |

## The test

`TestStoredTilesGiveTheBytesOfARebuild` runs random histories of scrapes, late samples, imports, deletions, retractions, retention, forced
recoveries that lose samples, kills, and damaged and old files. Its first run found a real bug: a read on another node lost the retention
time, so a stored answer showed expired samples.

An independent test found one that they missed: a window merged from shorter panes reported the changes of one pane, so an answer
overlooked a change before its first step but within its window.

Of 13 planted bugs, such as an ignored window, subquery range, retention time or loss, the histories first caught 11. A checkpoint without its pending
changes needed more frequent restarts of stores. A short range that renews changed steps of a longer one needed a test of its own.

## Measurements

Kubernetes, 600 hosts and 600 panels, 3 nodes on 4 shared cores, 65 minutes of history. No answer was wrong.

| | Before | With the store |
|---|---|---|
| Counted CPU-seconds of scans for tiles in the 30 s after all nodes restart, three seeds | 2.45, 2.02, 2.56 | 0.69, 0.71, 0.93 |
| Steady cores, one run | 0.268 | 0.272 |

The store took 2.6% of one node's profile, with 15 times the usual panels per host. The scans that remain after a restart were not traced; they
include new panels, and the tails of summaries outside the plan.

Once a cluster has had any import or deletion, a node presumes at its start that this has just happened. That changes the key of
every answer over a recorded name, so those find only their stored cells. The recording rules should take the time from the list of changes.
