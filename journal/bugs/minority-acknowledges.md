# Two of five replicas acknowledged writes

**Found by** a model's independent tests, core/09 and membership/03.

**Symptom.** With `--replicas 5`, three nodes died one after another and writes still got 204. The loss of the other two disks then lost them.

**Cause.** The leader demoted stalled voters down to two, and Raft counts a majority of the voters.

**Fix.** The leader passes a follower's acknowledgement to Raft only up to the newest entry that a majority of the replicas, demoted ones included, has stored (`consensus/copies.go`). A member whose removal would lower that majority stays until its replacement is added. A forced removal counts the same majority.

Keeping four voters of five was rejected: with two nodes dead, or one of four, any restart would need a forced removal under I1. Keeping three deadlocked in the simulator, because a dead voter that is to be removed blocks promotions.

**Test.** `TestSimulationCommitsOnAMajorityOfReplicas` counts the disks of each applied entry. `TestSimulationFailsWithoutTheReplicaCount` shows the bug.

**Cost.** Groups of four or more replicas, and a metadata group of five, stop without a majority, as documented. Speed was not measured; three replicas take the old path.
