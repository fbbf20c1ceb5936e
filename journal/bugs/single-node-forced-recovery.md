# A single node's forced recovery could not be run

**Found by** a model's independent test, core/05.

**Symptom.** After one flipped bit in its log a single node never served again. The documents named a forced recovery, but every form of the command was refused.

**Cause.** Only the removal of a lost voter reached `ForceRecover`.

**Fix.** `panedb node remove --force` without a node recovers the groups whose only voter has a damaged log, after it has printed the loss. Epoch numbers jump ahead, and the watermark restarts from the partitions' newest barrier.

**Test.** `TestSingleNodeContinuesWithoutItsLogAfterAForcedRecovery`. **Cost.** None.
