# A test of corruption reports failed now and then

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestUnreadablePageFailsTheReplicaAndNotTheProcess` had the error but no report, in 2 of about 3,900 runs.
- **Cause:** the test. The goroutine that finds the damage first stores the error and then reports it. By reading, that can be the compaction that follows a checkpoint, and the test looked in between.
- **Fix:** it waits for the report, and still requires exactly one. Two tests of `internal/store` have the same pattern, and now wait for the compaction before they damage a file.
- **Cost:** None.
