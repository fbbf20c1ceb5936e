# The restore of a 0.1.0 backup left a gap in recorded series

- **Found by:** a model's independent test, operators/01.
- **Showed:** After a restore into an empty cluster, no recorded name had a point in the backup's last 10 minutes.
- **Cause:** The fix of `rules-run-over-restored-history.md` starts the rules at the backup's watermark, but 0.1.0 copied only stored points.
- **Fix:** With pages of version 1 and no `recorded.pages`, the rules start at the backup's newest boundary, at most 15 minutes before its watermark. The first fix checked only the version, and so recomputed points of b936e8a's backups (gaps/02).
- **Test:** `TestHistoryOfAVersion1BackupEndsAtItsNewestBoundary`.
- **Cost:** A restore reads the newest files once more. A name that the source had stored less far than that start keeps a gap up to it. A backup of b936e8a without unstored points still looks like one of 0.1.0, so an edited rule can add points there (pages/02); f86673b adds more.
