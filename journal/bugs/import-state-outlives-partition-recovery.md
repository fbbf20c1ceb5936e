# A resumed import skipped samples that a partition's damaged log had lost

- **Found by:** a model's independent tests, relabels/06 and recoveries/01.
- **Showed as:** 432,000 of 480,000 samples, with exit code 0, after a forced recovery of partitions alone.
- **Cause:** [the state file](import-state-outlives-forced-recovery.md) detects the recovery of a log by a gap in epoch numbers. Only a damaged metadata group left one.
- **Fix:** the recovery of partitions alone first commits the gap through the coordinator, which restarts its Driver.
- **Failed attempt:** the gap was first scheduled in the node's own epoch file, on which only a coordinator acts. After a recovery on another node, the import left 455,520 samples (recoveries/01).
- **Test:** `TestForcedRecoveryOfAPartitionSkipsEpochNumbers`, and the scripts `relabels/06` and `recoveries/01`, which count all 480,000 samples.
- **Cost:** epoch numbers jump by 10 million, and new node IDs by 1,000, after such a recovery too. Without a coordinator it fails, and must be repeated.

An import that kept retrying through a forced recovery exited with 0, and lacked the units that the recovery had lost: 1,000 of 2,000 samples (a model's independent test). It read the counts of removed nodes and of skipped epochs only at its start. It now compares them after its finish, and starts again if they differ. Deletions do not count there: a repetition would undo them, and regular ones would keep it from ending. The test is `TestRunningImportRepeatsItsUnitsAfterAForcedRecovery`. The cost is that the ordinary removal of a node also repeats a running import.
