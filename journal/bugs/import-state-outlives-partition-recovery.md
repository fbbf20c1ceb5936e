# A resumed import skipped samples that a partition's damaged log had lost

- **Found by:** a model's independent test, relabels/06.
- **Showed as:** 432,000 of 480,000 samples, with exit code 0, after a forced recovery of partitions alone.
- **Cause:** [the state file](import-state-outlives-forced-recovery.md) detects the recovery of a log by a gap in epoch numbers. Only a damaged metadata group left one.
- **Fix:** every recovery of a damaged log schedules the gap, and a running coordinator restarts its Driver to apply it.
- **Test:** `TestForcedRecoveryOfAPartitionSkipsEpochNumbers`. The script then counted all 480,000 samples.
- **Cost:** epoch numbers jump by 10 million, and new node IDs by 1,000, after such a recovery too.
- **Limits, from reading:** an import that keeps running through a forced recovery does not resend what was acknowledged, like any sender. If the node was growing into a cluster and another already coordinates, the gap waits until this node does.
