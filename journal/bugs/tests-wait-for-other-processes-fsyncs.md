# Tests of ingest and replica failed while the disk was busy

- **Found by:** a model, in repeated runs of the tests while other packages were linked.
- **Showed as:** three tests of `internal/ingest` got 503 after `--write-timeout`, one of them on a write of 110 samples. `TestLeaderThatReceivesOneLaneLateHandsOver` failed in 3 of 3 concurrent runs. At that time Linux reported tasks stalled on I/O for 90% of the time.
- **Cause:** the tests' hosts sync their logs to the shared disk. This is inferred from the coincidence: no single fsync was timed.
- **Tried and reverted:** disabling fsync in both packages, as `internal/coordinator` does. No such timeout followed in over 10,000 runs of single tests of `internal/ingest`, but the disk did not stall like that again. A model's independent review found the tests weaker, since a mutant that syncs a closed file passed them, and their timing changed.
- **State:** open for `internal/ingest`, whose tests fail if a write waits 8 s for the disk. The test of `internal/replica` had [a flaw of its own](congestion-test-keeps-a-slow-write.md).
