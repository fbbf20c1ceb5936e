# An import skipped Prometheus's write-ahead log

**Found by** a model's independent test, keeping/05.

**Symptom.** 240 of 840 samples of a data directory, with exit code 0.

**Cause.** Only blocks were listed.

**Fix.** The log is the last unit. Prometheus's library replays it through links in a temporary directory, because it writes beside the log. A new block in the meantime fails the import.

**Test.** `TestImportOfADataDirectoryContinuesTheSeriesOfRemoteWrite`, with a real Prometheus.

**Cost.** The command needs about the memory of Prometheus's head, and temporary space for its chunks.

With an out-of-order log, the first fix replayed samples that only the blocks' tombstones covered (a model's independent test, interfaces/09). The newest block is now linked too, so the library skips those (`TestLogWithOutOfOrderSamplesRevivesNoDeletedOnes`).

A model's independent test saw an import differ from the queries of a running Prometheus 2.42 with out-of-order samples. The extra samples came from two query ranges with different starts. The missing ones were out-of-order samples in a range that had been deleted from the head. That release still returns them, while the library applies the head's tombstones to them, even to one written after the deletion.

**Wrong guess.** At first nothing was changed, since the two logs seemed to have no common order. A test that was to prove that, by comparing the bytes of both orders, failed: the write-ahead log has a copy of every out-of-order sample, which its replay ignores.

**Fix.** If there is an out-of-order log, the import also scans the write-ahead log, and adds each sample that follows the last tombstone that covers it (`TestLogKeepsTheOutOfOrderSamplesThatFollowTheirDeletion`). The first form of that also took samples that had since been compacted and deleted from their block (a model's independent test), so a sample must still be in the out-of-order log (`TestLogRevivesNoLaterWriteThatWasDeletedFromItsBlock`). That costs one more read of the log, or up to three if it finds any. A checkpoint of Prometheus drops the samples before its head, so one of those stays omitted if its tombstone reaches into the head.
