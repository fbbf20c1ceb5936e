# An empty node that waited to replace a member founded a second cluster

**Found by** a model's independent test, replication/05.

**Symptom.** The first of two nodes, without `--join`, started with an empty directory and waited. When its peer restarted, it founded another cluster and acknowledged writes.

**Cause.** Only callers that were connected at that moment counted as evidence of a cluster.

**Fix.** The node remembers its last callers until they reply that they are no members.

**Test.** `TestEmptyNodeWaitsForACallerThatHasDisconnected`.

**Cost.** If the caller never returns, the node founds a new cluster only after a restart.
