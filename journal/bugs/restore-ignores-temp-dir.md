# The restore of a pending deletion ignored --temp-dir

- **Found by:** a model's reading of the code. Release bbeab1f has it.
- **Showed as:** with `--temp-dir` and no usable system directory, the restore failed after it had begun the deletion, and left it unconfirmed.
- **Cause:** `rewriteSenderSamples` exported the selected samples to the system's directory.
- **Fix:** it uses the restore's work directory.
- **Test:** `TestRestoreOfAPendingDeletionUsesOnlyItsTempDirectory`.
- **Cost:** none.
