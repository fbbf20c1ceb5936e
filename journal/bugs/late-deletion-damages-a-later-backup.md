# A deletion that the store applied late damaged a later backup

- **Found by:** a model's independent test, with a mock of S3.
- **Showed as:** a pruning's DELETE got 504, and its repetition succeeded. A later backup uploaded the same chunk and exited with 0. The first DELETE was then applied.
- **Cause:** a chunk's key is its content, so it was used again although a request for it had an unknown outcome.
- **Rejected:** keeping the pruning's lock until it expires. That assumes a bound on the delay, makes every backup and restore wait 10 minutes after one failed request, and misses a killed pruning.
- **Fix:** a pruning writes the keys of each batch to `retired/` before it deletes them, and removes that object only if no attempt has failed. A backup gives a retired chunk the next key, `CHECKSUM-N`, and records N in its manifest. Such a manifest has version 3, so that an earlier release, which does not know those keys, deletes no chunk beside it. A key stays retired for 30 days.
- **First attempt:** each failed pruning left its own object, which every backup then read. `TestKillAtEachStepOfBackupAndPruningLosesNothing` never ended, since each kill added a step. A pruning now merges them into one.
- **Test:** `TestLateDeletionMissesLaterBackups`. `TestKillAtEachRequestLeavesOnlyCompleteBackups` now allows those objects for their lifetime, and still requires that nothing else remains.
- **Cost:** two requests for each 1,000 deleted chunks, and one listing in each backup and pruning.
