# A restart beside a node that has just died stops their groups (a limit on three nodes, open on more)

**Found by** the project's fault checker (KB5).

**Symptom.** One of three nodes does not return from a power loss, or dies within 7 s before another crashes. The other two serve nothing until `node remove --force`.

**Cause.** A restarted replica does not trust its disk until every other voter has reported (invariant I1), and the dead voter was not demoted yet.

**Fix.** None keeps the promise about one old disk. Take the voters A, B and C, and two histories:

1. C dies. A crashes, and restarts with its current disk.
2. B is cut off at that moment. A and C acknowledge an entry. C dies, and A restarts with its disk from before the entry.

A and B have the same disks and messages in both. So a rule that resumes in the first loses an acknowledged entry in the second. Acknowledged data ranks above availability.

**Test.** `TestMajorityWaitsForTheNodeThatMissesTheReturnFromAPowerLoss`. A larger cluster could do better (../limits-of-replication.md); `TestRestartedReplicaWaitsForADeadOneBesideAWorkingCoordinator` is its expected failure.

**Cost.** None.
