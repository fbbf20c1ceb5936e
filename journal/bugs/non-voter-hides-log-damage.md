# A learner or a former voter hid damage to the only voter's log

**Found by** a model's independent test, replication/03 and replication/06.

**Symptom.** A single node whose log was damaged during a copy answered with half of its acknowledged samples. A partition that had moved and then lost its log stayed "catching up", and the forced recovery refused it.

**Cause.** Any report cleared the mark of damage, also one from a replica that need not hold the lost entries.

**Fix.** A sole voter keeps the mark until a forced recovery. That recovery drops the learners, which may have applied lost entries.

**Test.** `TestLearnerDoesNotHideDamageToTheOnlyVoter`, `TestFormerVoterDoesNotHideALostLog`.

**Cost.** The group waits for the operator, and its learners are copied again. Entries that only a learner still holds are not recovered.

A suspicion of the test `ledger`: the forced recovery waits for every other node, also a lost one that was joining. A forced removal of that node ends the wait, and the command now says so. `TestForcedRecoveryOfALogContinuesWithoutALostJoiningNode` shows it.
