# The index of deleted series made other history expire

- **Found by:** a model's independent test, with no fault. 45,000 short-lived series were imported with a wrong label, deleted, and imported again, near `--retention-size`.
- **Showed as:** five of another job's six days expired for good.
- **Cause:** the size limit left out the blocks' bytes of deleted series, but counted their labels for as long as a block had a row of them.
- **Fix:** `divideIndexBytes` does not count a row that a deletion covers.
- **Test:** `TestIndexOfDeletedSeriesDoesNotCountTowardTheSizeLimit`.
- **Cost:** as for blocks, a deletion of a time range counts as one of the whole row until its compaction, so the files can exceed the limit until then.
