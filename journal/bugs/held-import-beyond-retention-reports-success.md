# An import beyond the retention reports success while the watermark is held

Open. Before a restore, it is a regression of commit cc089d73.

- **Found by:** a model's independent test of [that fix](import-before-a-restore-refuses-the-backlog.md). Its journal entry had named the limit, but the known issues had not.
- **How it showed:** A new cluster with `--retention 2h` had a backup of 3 hours ago in its `--backup-target`. An import of 4 hours, with one of that backup's producers, exited with 0. Half of its samples expired when the watermark was moved to the present. Release 60c1749 exits with 1, as does a cluster without that flag.
- **Cause:** `checkRetention` compares the oldest sample with the cutoff at the held watermark, and not with that at the import's end. From reading, an import that is held after a restore does the same.
- **Why the commit stays:** Without it, such an import makes the other senders lose their backlogs for good. Here only the report is missing: the same samples expired before, and the import's files still have them.
- **Fix:** None was tried. The check could subtract the retention from the import's newest time.
- **Test:** `TestImportBeyondRetentionSucceedsWhileTheWatermarkIsHeld` is an expected failure.
