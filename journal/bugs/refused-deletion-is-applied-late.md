# A deletion over the limit was applied later, to a later sample

- **Found by:** a model's independent test of [savepoints](../deletion-savepoints.md). No release has it. With 128 deletions within `--epoch-retention`, 8 more calls got 503, and then another tenant's.
- **Showed as:** a late sample that this tenant wrote 5 s after its 503 was deleted when the limit ended.
- **Cause:** the partition refused the deletion only after its commit, so it began minutes late. Each such call took one of 8 savepoints, and the ninth got none.
- **Fix:** the partitions admit a deletion before its commit, and never refuse a committed one. Calls within 3 s share a savepoint, and they may have 64.
- **Test:** `TestDeletionThatIsNotAdmittedHasNoEffect`, `TestDeletionIsNotAdmittedByAPartitionWithTooMany`, `TestLimitOfDeletionsRefusesOnlyUncommittedOnes`, `TestConcurrentCallsShareASavepoint`.
- **Cost:** one more command in each partition for each deletion, and up to 2 s if a leader does not answer. Concurrent calls can pass the limit together.
