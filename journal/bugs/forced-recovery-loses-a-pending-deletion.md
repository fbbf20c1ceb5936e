# A forced recovery lost a pending deletion

- **Found by:** a model's independent test. No release has it.
- **Showed:** The surviving replica had missed the start of the deletion. The call later got 204, and the samples were still there. If the metadata had missed it instead, the partition kept it pending for good, so that the disk space of later deletions would never return.
- **Cause:** The metadata and each partition hold one half of the state, and each command was sent until it succeeded once.
- **Fix:** After each change of `Map.RecoveryGeneration`, every pending deletion is begun again, which does nothing where it has begun, and partitions apply those that the metadata lacks. Repeating the start just before the end was rejected: it would select 10 minutes of later writes.
- **Test:** `TestPendingDeletionIsAppliedAfterAForcedRecoveryOfItsPartition`, `TestDeletionThatAForcedRecoveryForgetsDoesNotStayPending`.
- **Cost:** Recorded points that were unstored at the commit stay if the metadata has lost the deletion, until the call is repeated.

## The repair removed later writes

- **Found by:** a model's independent test, in which a sender's retries were acknowledged right after the recovery of a lost log.
- **Showed as:** 135 of 200 acknowledged samples were left.
- **Cause:** the repair selected the timestamps up to the clock of the commit, whenever they had arrived.
- **Fix:** the first write after the recovery follows one of the partition's [savepoints](../deletion-savepoints.md), and the repair selects there. It needs cluster version 6.
- **Failed:** relying on the gap in the log's clock alone. Two of four reruns of that test each lost one sample. Its recovery comes about 10 s after the last entry that survives, which is just the least gap. A recovery now always counts as one.
- **Test:** `TestForcedRecoveryCreatesASavepointHoweverShortItsGap`, `TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt`.

## An applied deletion was undone without a warning

A model's independent test deleted a series while one of three nodes was down, and then removed the other two by force. The samples returned, and the listed risks named no deletion. The survivor has no trace of it, so the risks now say so before the command acts. The test of a forced removal in `internal/coordinator/fault_test.go` checks the text.
