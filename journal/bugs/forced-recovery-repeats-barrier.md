# Tiles could keep the samples that a forced recovery had lost

- **Found by:** a model, reading the code for the causes of tools/03.
- **Showed as:** in a test of the coordinator, the first barrier after the recovery had the number of an epoch from before it. A wrong answer was inferred, and not reproduced on real processes.
- **Cause:** that barrier's number becomes the partition's `HistoryGeneration`, which invalidates only the tiles of earlier epochs. A survivor whose log was behind its last directive proposed that directive's barrier before a new coordinator had opened an epoch, so tiles computed at that epoch on the lost replicas stayed valid.
- **Fix:** a node that confirms a forced removal proposes to the affected groups only barriers above the newest epoch that any survivor knows.
- **Test:** `TestForcedRecoveryRepeatsNoBarrierOfTheLostReplicas`.
- **Cost:** a recovered partition serves queries from the next epoch on.
