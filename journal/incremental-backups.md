# Incremental backups, and restores by files

## Problem

The [backup of samples](backup.md) was always full and local. Its restore took the write path at 1 to 3 million samples a second,
and Moraine writes 1.5 million, so 15 days would have taken one to three weeks.

## Decisions

None of the rejected options was built, except where it has a number.

| Question | Chosen | Rejected |
|---|---|---|
| Unit in the target | Chunks of 8 MiB, named by their SHA-256 | Whole files by multipart upload. That needs upload IDs to resume and to clean up, and a directory has no such thing. S3 needs it only above 5 GB |
| Name of a chunk | Its own hash | The file's XXH3, which the descriptor has, and an index. That saves a read, but a chunk of a damaged file would stay under a good name for ever |
| Credentials | The runner presigns each request | Sending them to the nodes, or requiring them there. A node would hold a secret, and temporary ones expire during a long upload |
| Holding a checkpoint | Hard links in a directory of the session | The pin of snapshot transfers. It ends at a restart or a snapshot, and it keeps every obsolete file, not only those of the backup |
| Install | One command in each partition's log, after all replicas have staged the files | Founding the groups from the files, which needs a cluster that has not started; or installing on the leader, whose snapshots then pass the rate limit of repairs |
| Senders during a restore | The command applies only to a partition without a series; the others get samples | Refusing writes until the install. An abandoned restore would stop the cluster |
| Pruning beside other runs | Each writes a lock and then lists the others | Conditional writes, which not every server has; a grace period, which fails when a backup reuses an old chunk |
| Who runs the schedule | The live node with the lowest ID that has one | A lease. Two concurrent backups are harmless, and a fixed node keeps a directory on one machine |

## Why the checkpoints need not be at the epoch

A checkpoint is taken at the end of a batch of log entries, two at a time on a node, so it cannot stop at a barrier without freezing all
partitions at once. Cutting it at the install would take a tombstone for each late sample. Neither is needed. The state of the rules
is read at an epoch, and each checkpoint follows that, so it can only have more:

- samples, which were acknowledged after the backup began;
- recorded points after their boundary, which is the state after a crash between the points and their marker. The install deletes the markers;
- the commands of a pending deletion. The backup reads the list again after the checkpoints, and starts over if it differs.

That argument missed a deletion that is applied at once: the early checkpoints had its samples, and the late ones did not. The backup now also reads
each partition's count of matching deletions before and after the checkpoints, and starts over up to three times (`TestDeletionBetweenTheCheckpointsIsRestoredWhole`).
The store's count of tombstones would not do, since the retractions of pairs raise it too.

A restore by samples reads each checkpoint at the backup's epoch, and so agrees with its unstored points.
`TestCheckpointsThatAreLaterThanTheirEpochKeepTheRecordedPoints` lets the rules store between two halves of the checkpoints.

## What an install must not keep

- **Epoch numbers.** Late samples are tagged with the source's epochs, so the target skips past them first. `SkipAhead` would also start the
  repair of deletions, which finishes every pending one that the target does not know yet. Hence `SkipEpochs`.
- **The current epoch's content.** The store gets one barrier with the target's last number and no series, and a rewrite of everything at the next.
  Applying the last barrier again would give one epoch two contents.
- **Producers.** They would move the watermark after the first partition, and the rules would run over the others while those are empty.
- **The claim to be restored.** A partition remembers its restore, but only an unfinished one skips it. Otherwise a second restore, after a deletion, would do nothing.

**Wrong guess:** that the order of commits orders backups. A slow backup that ended after a later one became the newest, and `--keep 1` then
deleted the only copy of the samples between them. The sequence number is now taken before the epoch, and the start time breaks ties
(`TestSlowBackupDoesNotDisplaceOneThatBeganLater`).

**Wrong guess:** that a failing replica replies with an error. A paused node, or one that could not write a checkpoint, sent nothing, and every backup
failed after five minutes. The forwarding node now ends a request whose node is down, and the timeout of a checkpoint selects another replica.
That of an upload does not, since the store may be the cause.

Pruning counts backups by cluster. Otherwise a new cluster with the old schedule would delete the backups that it is to restore.

## What S3 documents

One `PUT` takes up to 5 GB; parts are 5 MiB to 5 GiB, at most 10,000. A listing has up to 1,000 keys a page, and may have fewer. Its pages
are not one snapshot, but an object that exists throughout is in one of them, which is all that the locks need. The Go SDK makes 3 attempts
within a quota, so its retries are off and the caller repeats for 5 minutes.

## Measurements

Moraine with 2,000 hosts, on 4 cores and one disk of a busy machine, which the nodes, the command and SeaweedFS shared.
docs/backups.md has the present figures.

| Restore of 813 MiB from a directory into one node | Wall, three runs | CPU of the command |
|---|---|---|
| First version | 2.35, 2.43, 2.35 s | 2.9 s |
| One SHA-256 of each chunk instead of two, and pooled buffers | 1.82, 1.77, 1.83 s | 1.2 s |
| `dd` of that size | 1.00, 0.98, 1.01 s | |

SHA-256 runs at 1 GB/s here, so each hash cost as much as the disk. The two changes were not measured apart. One of eight restores from S3
took 8.4 s instead of 2.3, with the same CPU time; the cause was not traced.

The restore from S3 reached only 43% of the disk's speed, but had never been compared with the store. With 627 MiB in 631 objects, alternately on
the same 4 cores, it took 1.89, 2.23, 2.04 and 1.87 s. `rclone copy --transfers 8 --ignore-checksum` and a `sync` of its files took 1.61, 1.80, 1.72
and 1.80 s. So it runs at 81 to 97% of a plain copy from that store, and nothing was changed.

**Wrong guess:** that a second backup would be as small as the new samples. A minute after the first, with 3.2 million new samples (4 MiB), it
uploaded 44 MiB of 261: compaction had merged recent blocks. A sample is uploaded once for each level in which some backup finds it. Listing
the inputs of a merge instead of its output would avoid that, but needs a manifest that no replica ever had.

Not measured: full size, and separate machines.
