# A restored deletion joined an equal one, and removed nothing or never ended

- **Found by:** a model's independent tests. In the first, the client of a backup's pending deletion repeated its call during the restore by samples. In the second, a restore was killed between the beginning of such a deletion and its confirmation, and the next run took a newer backup.
- **Showed as:** 204 with all 16 deleted samples left. Or exit status 0, and a deletion that was still pending an hour of watermark later.
- **Cause:** `RestoreDeletion` joined any deletion with an equal key. In the first case that had begun before the samples arrived. In the second it kept waiting for the first backup's restore.
- **Fix:** a restored deletion is always a new one, and a call gets 204 once none with its key is pending. The restore of another backup is [refused](restore-mixes-two-backups.md); with `--abandon` it confirms the deletions that it finds unconfirmed.
- **Test:** `TestRestoredDeletionDoesNotJoinAnEqualOneThatPrecedesItsSamples`, `TestRestoreConfirmsTheDeletionOfAnAbandonedOne`.
- **Cost:** an abandoned deletion that the new backup lacks keeps its samples, as the message of `--abandon` says.
