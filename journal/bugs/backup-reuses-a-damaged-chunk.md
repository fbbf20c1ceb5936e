# A backup without `--verify` reused a damaged chunk

- **Found by:** a model's independent review of the stated limits, and then reproduced.
- **How it showed:** A chunk in the target was damaged, and kept its size. The next backup exited with 0, and could not be restored. Scheduled backups never verified.
- **Cause:** A backup compared only the name and the size of a chunk that the target had.
- **Fix:** A backup reads each chunk that it reuses, and uploads it again unless that gives its content. A read error counts as damage, or one bad sector would fail every later backup. In S3, the manifest saves a hash of each chunk's ETag and modification time, and the next backup skips the read while that is unchanged. It still reads a rotating slice, since not every server checks its own disks.
- **Rejected:** The change time of a file, which was the first plan. Common file systems have no checksums of data, so decay changes no attribute; a directory is therefore read in full. The MD5 in an ETag, which needs no saved state, is absent under KMS encryption. The checksum that `HEAD` returns is saved metadata, like the ETag, and takes a request for each chunk.
- **Still open:** Damage under an unchanged ETag, in a backup of over 1 GiB, is found only within 128 backups. The store must have lost or changed an object without showing it in its listing. No request but a read can tell, and `--verify` is that attempt: see its cost below. `TestLargeBackupFindsDamageUnderAnUnchangedETagOnlyInItsScrubRound` is an expected failure.
- **Tests:** `TestBackupReplacesDamagedChunks`, `TestScheduledBackupReplacesDamagedChunks`, `TestLargeBackupReadsOnlyTheChangedChunksOfS3`, `TestScrubSelectsEachChunkWithinTheSliceCount`.
- **Changed tests:** Two had assumed that a backup reads no chunk. `TestReadOnlyRestoreContinuesWithTheSuccessorOfAPrunedBackup` held every such read, and now tells the restore from the backup by its credentials. `TestKillAtEachStepOfBackupAndPruningLosesNothing` skipped a step, since the number of reads varies between its runs; it now counts them as one. No assertion changed.

## Cost

A backup of 284 MiB that uploads 0.2 MiB, by the command of release 60c1749 and the new one in turns, four times each. The node, the command and SeaweedFS shared 2 cores of an AMD EPYC, and the chunks were in the page cache. At this size, every chunk in S3 is read too.

| | 60c1749 | New |
|---|---|---|
| Directory, wall time | 0.16 to 0.21 s | 0.33 to 0.40 s |
| Directory, CPU of the command | 0.13 to 0.16 s | 0.43 to 0.53 s |
| S3, wall time | 0.21 to 0.26 s | 0.87 to 0.98 s |
| S3, CPU of the command | 0.12 to 0.15 s | 0.66 to 0.75 s |

So the read ran at 1.5 GB/s from the directory, and at 0.43 GB/s from S3. Larger backups and the schedule, which reads two chunks at a time, were not measured. At those rates, 15 days of Moraine (2.3 TB) would take 26 minutes in each backup to a directory, or as long as its disk needs. In S3 they would take 90 minutes, which no hourly schedule allows; the slice takes 42 s.

The first backup to S3 after an upgrade reads all that it reuses, and so does the one after a backup of an earlier release. Each backup lists the chunks once more. A manifest of S3 grows by 20 bytes for each chunk; earlier releases ignore those.
