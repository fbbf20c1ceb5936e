# Backup, restore and disk use

[Backups of files](incremental-backups.md) have replaced this design. Its pages remain for imports and for restores by samples.

## Problem

A backup must hold one epoch and restore into a cluster of another shape. An epoch stays readable for 10 minutes, and a large backup takes hours.

## Options

None of the rejected options was built.

| Option | Why not, or why |
|---|---|
| Copy each partition's checkpoint files | Restores at disk speed, but only into the same partition count, and checkpoints are not aligned to an epoch |
| Pin a reader for each partition for the whole backup | Holds replaced heads and deleted files for hours, needs leases, and fails when a node restarts |
| Read the newest 15 minutes at the epoch, and older hours at any later epoch | Chosen. Samples outside the lateness window cannot change, so the nodes keep no state and any replica serves any page |

The price is restore speed. With 109 million samples on 4 cores, a backup took 3.4 s and a restore 38 s: 720 ns of CPU a sample, because every sample takes the ordinary write path. That is only twice Moraine's ingest rate. The restore was not profiled. Building blocks directly would be the way to restore a large cluster quickly.

Restored samples bypass the lateness check and do not count as progress, so a new cluster's watermark would stay 0. The last minute is therefore written last, as ordinary samples. Writing it first would have tagged every other sample as late.

## What the end-to-end tests found

- The size limit test failed in one of its first two runs: 1.26 MB stayed on disk for 3 minutes under a limit of 1 MiB. The inputs of a compaction are deleted at the next checkpoint, and an idle store never took one. It now asks for one after `--epoch-retention`. The test then passed 6 times in 6.
- Reading that code showed a second defect: only the first block was checked for expiry, and after a restore the oldest block need not be first. Both have unit tests.

## Staggered compaction

At full size all 64 partitions of a node reach each merge level within the same 5 minutes, and inputs stay until the next checkpoint. By estimate, the merge at 75 minutes would hold 9 GB of inputs beside 8 GB of output. The first merge of each level now takes 2 to 5 blocks at random, which spreads the partitions over the cycle. Its effect at full size has not been measured.

## Memory

The unstored points of all recording rules were one response, outside the budget. They are now streamed a page at a time, with a trailer that carries an error. Paging by rule was not built, because one rule can have millions of series. One rule's batch is still reserved only after it has been computed, and the client holds the whole response. A restored page is reserved by its stated sizes, and cannot expand beyond them.
