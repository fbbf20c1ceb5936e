# A restore after a deletion expired other history

- **Found by:** a model's independent test, maintenance/01.
- **Showed as:** a job was deleted and restored on a node at 69% of `--retention-size`. The oldest samples of every job expired.
- **Cause:** deleted samples stay in their files for `--epoch-retention` and two checkpoints, and counted toward the limit.
- **Fix:** the bytes of series with a pending deletion do not count.
- **Test:** `TestDeletedSamplesDoNotCountTowardTheSizeLimit`.
- **Cost:** until they are rewritten, the files can exceed the limit by the size of those series. A node over its limit reads the run records of their blocks every 5 s; not measured.
