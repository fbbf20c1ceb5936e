# After a forced removal, a partition's only copy was moved instead of copied

**Found by** `TestForcedRemovalKeepsWhatOnlyAnAddedNodeKnows`, which then hung on the deleted replica.

**Symptom.** A partition went from voters [3] to [3 4], then to [4], and only then to [3 4] again. It had one copy for longer than necessary, and was copied twice.

**Cause.** The plan that cancelled the move to the lost nodes did not count as a repair, so the same plan balanced the group.

**Fix.** A plan that leaves a group short of replicas by cancelling its move balances no replicas.

**Test.** `TestOnlyCopyIsRepairedBeforeItIsBalanced`.

**Cost.** Balancing waits for one more plan.
