# An import after a restore removed the recorded points since the backup

- **Found by:** a model's independent test, restores/01.
- **Showed:** Within about 15 minutes of a restore, an import of any sample newer than the backup removed the recorded points between the backup and that sample.
- **Cause:** A later import moves the start of the recording rules past its samples, which is meant for the second part of a history. It also moved the start that a restore had set.
- **Fix:** `rules-start` says that a restore has set the start, and once there is a watermark nothing moves it. The [same removal after a first import](second-import-removes-points-of-a-backlog.md) is open.
- **Test:** `TestImportAfterARestoreKeepsTheRecordedPoints`, `TestImportAfterARestoreKeepsTheNewestRecordedPoints`.
- **Cost:** One optional field in `rules-start`, and one parameter of the restore call. The unstored steps of a restored cluster read later imports, as in any running cluster.
