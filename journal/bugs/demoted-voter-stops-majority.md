# A demoted replica cannot stand in for a second failed voter (a limit on three nodes, open on more)

**Found by** a model's independent test, faults/01.

**Symptom.** Node A is away for over 5 s and is demoted. B dies before A has been promoted again. A and C are a connected majority, but serve nothing until B returns or is removed by force. That removal loses nothing, because C holds every entry.

**Cause.** The voters are B and C, and only a leader promotes.

**On three nodes no fix keeps the other promises.** Letting A vote for C is safe in Raft, but not with an old disk. Compare two histories after the demotion:

1. A stays dead. C stops, and restarts with its current disk. The guarantees require B and C to resume.
2. B is cut off. A returns, and A and C acknowledge entry e. A dies, and C restarts with its disk from before e.

B and C have the same disks and messages in both, so they resume in the second too, and one old disk loses e. So A and C may not acknowledge e. Never demoting would fix this case, but then every restart beside a dead node would need a forced removal. A paused node cannot be told from a dead one, so demoting only the dead is no option either.

**Test.** `TestDemotedReplicaDoesNotStandInForAVoter`. A larger cluster could do better (../limits-of-replication.md); `TestDemotedReplicaDoesNotStandInBesideAWorkingCoordinator` is its expected failure.
