# One series of wide histograms makes a backup fail (open)

- **Found by:** a model's independent test, merges/03.
- **Showed as:** With 3,600 histograms of 5,000 buckets on a node of 256 MiB, the backup retried `query-memory-limit` without progress. Release f86673b completes it, but peaks at 314 MiB.
- **Cause:** The export reads a series over the whole range of a file, and the client never shortens a refused range.
- **Not fixed.** Nothing was tried.
- **Test:** `merges/03` in test/known is the expected failure.
