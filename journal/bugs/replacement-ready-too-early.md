# A replacement was ready before its replicas were copied

**Found by** a model's independent test, membership/04.

**Symptom.** From four nodes on, replacing two nodes in turn stopped the cluster.

**Cause.** Readiness waited only while the lost node was still listed in a group, and it leaves first.

**Fix.** A lost node's successor, and the destination of a repair, is not ready until the groups have their copies.

**Test.** `TestReplacementAwaitsTheCopiesOfItsPredecessor`.

**Cost.** None.
