# The state of senders in a backup

## Problem

Three tables of a partition decide on a sample besides the stored ones: the [identities of deltas](delta-identities.md), the
[owners of OTLP series](otlp-labels.md#what-still-collides), and the elections and pauses of pairs. Backups had none of them, so a
restored cluster [lost an acknowledged delta](bugs/backups-lack-the-state-of-senders.md) that its source would have saved.

## Options

| Option | Outcome |
|---|---|
| Copy the sections of the checkpoint | Not built. They hold series IDs, so they fit only a target with the same partitions and no series |
| Restore each delta as a sender's write, with its identity | Not built, although it needs no new command. With its end as the timestamp, a moved delta conflicts once it has left the lateness window, as in a repeated restore. With its stored timestamp, it doubles beside a resend that the target already has |
| The state of each series, named by its labels, in files of its own | Chosen. Any open replica can export it, also one that is opened from a checkpoint. Earlier releases ignore the files |

## Order

**Identities precede the samples.** In the other order, a sender that starts during the restore still loses its delta. A restored
identity may find its millisecond taken, or find itself at another one. Its record therefore keeps the source's shift, and the sample
follows the record. That took no memory, since a record had three unused bytes.

**Wrong guess:** that it does not matter which command creates a series. Writes add a name to the index of deltas only for a new series,
so `rate` misread restored deltas until a sender wrote their metric again. The restore of the state now adds those names.

**Elections follow the samples.** With an election, the deduplication of imports would take restored samples for another sender's.

**A backup reads the state after the samples.** There is no version of it at an epoch, and a newer state is the harmless error: an
identity without a sample is only a reserved millisecond. But an election that is ahead of the samples drops the resends of the
missing ones. So the target adopts an election only if its newest saved value is the newest in the store. Otherwise it keeps the pauses,
and rebuilds the election from the samples, as after an eviction.

## What the target keeps

A series that already has an election keeps it. Unless the cluster declares forwarded deltas, a series with another replica's live
deltas takes no identities, since the two may measure one interval; the deduplication of imports decides, as before.

`TestRestoredPairContinuesLikeItsSource` and `TestRestoreSavesTheUnionOfDeltas` are the property tests.
