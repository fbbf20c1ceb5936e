# Pruning made a restore with read-only credentials fail

- **Found by:** a model's independent test.
- **How it showed:** The restore could not write its lock. The source's next backup, with `--keep 1`, pruned the backup that it was reading, and it failed with `backup-invalid`. No data was lost, and a second run restored the newer backup.
- **Cause:** A reader that cannot write has no way to tell a pruning that it exists.
- **Fix:** If an object is missing and the target no longer lists the backup, a command without `--backup` continues with the newest. It has saved no sample by then, so its claim is replaced, and the nodes keep the files that both backups share. With `--backup`, or after five such backups, the error names the pruning and both remedies.
- **Test:** `TestReadOnlyRestoreContinuesWithTheSuccessorOfAPrunedBackup`.
- **Limit:** A restore by samples downloads the newer backup in full, so one whose download outlasts every backup still fails. So does one that has installed some partitions, and must download the others again because senders took them.
- **Why no fix is possible:** With `--backup`, or with downloads that outlast each backup, the target has the same objects whether or not a read-only restore runs. A pruning that spares the backup in one case spares it in both, and so never prunes. Any fixed delay only moves the limit. The restore fails with its cause, and no newer backup is lost.
