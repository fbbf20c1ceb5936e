# A forced recovery lost a pending deletion

- **Found by:** a model's independent test. No release has it.
- **Showed:** The surviving replica had missed the start of the deletion. The call later got 204, and the samples were still there. If the metadata had missed it instead, the partition kept it pending for good, so that the disk space of later deletions would never return.
- **Cause:** The metadata and each partition hold one half of the state, and each command was sent until it succeeded once.
- **Fix:** After each change of `Map.RecoveryGeneration`, every pending deletion is begun again, which does nothing where it has begun, and partitions apply those that the metadata lacks. Repeating the start just before the end was rejected: it would select 10 minutes of later writes.
- **Test:** `TestPendingDeletionIsAppliedAfterAForcedRecoveryOfItsPartition`, `TestDeletionThatAForcedRecoveryForgetsDoesNotStayPending`.
- **Cost:** A recovered partition cannot tell which samples preceded the commit, so it selects timestamps up to the clock of the commit. That spares the samples of a fast clock, and takes a late one that arrives between the recovery and the next epochs. Recorded points that were unstored at the commit stay if the metadata has lost the deletion, until the call is repeated.
