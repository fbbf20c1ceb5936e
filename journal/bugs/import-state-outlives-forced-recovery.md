# A resumed import skipped samples that a forced recovery had lost

- **Found by:** a model, as a suspicion; the test reproduces it.
- **Showed as:** an import was interrupted while one node was down, and the other two were removed by force. The second run skipped the finished block, which the survivor lacked, and exited with 0.
- **Cause:** the lines of the state file identified the cluster and its deletions, but not its recoveries.
- **Fix:** they also hold the number of removed nodes and, for a single node's damaged log, that of the jumps in epoch numbers. The jumps alone miss a recovery in which the metadata group keeps its majority.
- **Test:** `TestImportRepeatsFinishedUnitsAfterAForcedRecovery`.
- **See also:** [the recovery of partitions alone](import-state-outlives-partition-recovery.md).
- **Cost:** an interrupted import starts again after any removal of a node, and after every 10 million epochs.
