# One series of wide histograms made a backup fail

- **Found by:** a model's independent test, merges/03.
- **Showed as:** With 3,600 histograms of 5,000 buckets on a node of 256 MiB, the backup retried `query-memory-limit` without progress. Release f86673b completes it, but peaks at 314 MiB.
- **Cause:** The export reads a series over the whole range of a file, and the client never shortened a refused range.
- **Fix:** The client halves the range after that error. A page is also limited to 12 MiB of histograms: otherwise a large node would write pages that a small one cannot restore. Imports and recorded points had that flaw too, since their pages were split by sample count alone.
- **Test:** `TestBackupOfASeriesOfWideHistograms`.
- **Cost:** The rest of that partition's hour is read in the shorter ranges.
