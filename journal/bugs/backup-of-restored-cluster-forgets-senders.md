# The backup of a restored cluster forgot the senders that it awaited

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a backup was restored, the copy was backed up before its senders returned, and that backup was restored. One sender wrote current samples, and another its backlog 45 s later, of which 82 of 116 samples got `sample-too-late`.
- **Cause:** the copy had no producer yet, so its backup listed none, and [the wait for restored senders](restored-senders-are-not-awaited.md) did not apply.
- **Fix:** a backup carries the document `restored-senders`, and its restore awaits those senders as well as the backup's own.
- **Test:** `TestCurrentSampleAfterARestoreRefusesNoBacklog`, which restores through such a copy.
- **Cost:** one more document in a backup that is taken during the wait.
