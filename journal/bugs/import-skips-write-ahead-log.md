# An import skipped Prometheus's write-ahead log

**Found by** a model's independent test, keeping/05.

**Symptom.** 240 of 840 samples of a data directory, with exit code 0.

**Cause.** Only blocks were listed.

**Fix.** The log is the last unit. Prometheus's library replays it through links in a temporary directory, because it writes beside the log. A new block in the meantime fails the import.

**Test.** `TestImportOfADataDirectoryContinuesTheSeriesOfRemoteWrite`, with a real Prometheus.

**Cost.** The command needs about the memory of Prometheus's head, and temporary space for its chunks.

With an out-of-order log, the first fix replayed samples that only the blocks' tombstones covered (a model's independent test, interfaces/09). The newest block is now linked too, so the library skips those (`TestLogWithOutOfOrderSamplesRevivesNoDeletedOnes`).
