# Tests of ingest and replica failed while the disk was busy

- **Found by:** a model, in repeated runs of the tests while other packages were linked.
- **Showed as:** three tests of `internal/ingest` got 503 after `--write-timeout`, one of them on a write of 110 samples. `TestLeaderThatReceivesOneLaneLateHandsOver` failed in 3 of 3 concurrent runs. At that time Linux reported tasks stalled on I/O for 90% of the time.
- **Cause:** the tests' hosts synced their logs to the shared disk. This is inferred from the coincidence: no single fsync was timed.
- **Fix:** both packages disable fsync, as `internal/coordinator` does. No test of theirs can observe one: a stopped node keeps the page cache, and `internal/replica` injects stalls, errors and power losses through `Config.syncLog`, which still runs. Benchmarks still sync, and so do the processes in `test`.
- **Test:** the existing ones, unchanged.
- **Cost:** None.
