# The forced recovery of a single node lowered the watermark

**Found by** a model's independent test, as a suspicion of the replication cases.

**Symptom.** After a single node lost most of its log and was recovered by force, the watermark fell by 30 to 105 s (P2). Repeated recoveries also used epoch numbers twice.

**Cause.** The newest epoch was stored only in the log, as a metadata command and as the partitions' barriers. That the epoch numbers must still jump was known only in memory, so a restart right after any forced recovery skipped the jump.

**Fix.** The file `newest-epoch` has both. An only voter replaces it before it publishes a new watermark, and every node before a forced recovery.

**Test.** `TestSingleNodeContinuesWithoutItsLogAfterAForcedRecovery`, `TestRepeatedForcedRecoveriesReuseNoEpochNumber`, `TestSkipAheadIsStillDueAfterARestart`.

**Cost.** Two fsyncs per watermark on a single node; not measured. A new file, which f86673b ignores.
