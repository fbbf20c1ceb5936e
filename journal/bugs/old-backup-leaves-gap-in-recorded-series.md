# The restore of a 0.1.0 backup left a gap in recorded series

- **Found by:** a model's independent test, operators/01.
- **Showed:** After a restore into an empty cluster, no recorded name had a point in the backup's last 10 minutes.
- **Cause:** The fix of `rules-run-over-restored-history.md` starts the rules at the backup's watermark, but 0.1.0 copied only stored points.
- **Fix:** With pages of version 1 and no `recorded.pages`, the rules start at the backup's newest boundary, at most 15 minutes before its watermark. The first fix checked only the version, and so recomputed points of b936e8a's backups (gaps/02).
- **Test:** `TestHistoryOfAVersion1BackupEndsAtItsNewestBoundary`.
- **Cost:** A restore reads the newest files once more. A name that the source had stored less far than that start keeps a gap up to it. A backup of b936e8a without unstored points still looks like one of 0.1.0, so an edited rule can add points there (pages/02); f86673b adds more.

**Closed.** Each name now starts at its own boundary (`TestEachNameOfAVersion1BackupEndsAtItsOwnBoundary`).

**Limit.** A backup of 7a90b46 or earlier has no rules, so its last recorded points cannot be continued exactly. Each pair of sources below writes equal samples, and demands different results:

- With one host of load 1, `sum(load)` and `count(load)` give equal points. After a late sample of 10 the point must be 11, or 2. The target's own rule does not decide, since it may have been edited after the backup.
- In a backup of 0.1.0, a name ends an hour before the watermark. Either its rule was removed then, and that hour must stay empty, or its node was behind, and the hour must be filled.
- A backup has pages of version 1 and no unstored point. Either 0.1.0 omitted them, and they must be computed, or b936e8a had none, and none may be added.

So such points are restored as samples, and a backup of 0.1.0 is filled for at most 15 minutes. Tests: the one above, and `TestNamesOfABackupWithUnstoredPointsEndAtItsWatermark`.

A model that did not write this proof checked it.
