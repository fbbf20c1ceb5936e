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

The first backup to S3 after an upgrade reads all that it reuses, and so does the one after a backup of an earlier release. Each backup lists the chunks once more. A manifest of S3 grows by 20 bytes for each chunk; earlier releases ignore those.
