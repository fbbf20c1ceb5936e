# A forced removal ignored a node that a survivor did not know

**Found by** a model's independent test, operations/01 and operations/05.

**Symptom.** Node 4 joined while node 3 was down, and nodes 1 and 2 were lost. Sent to node 3, the command discarded samples that node 4 held. Sent to node 4, it never finished.

**Cause.** Only the coordinator distributed catalogs, and the recovered metadata log lacked the join.

**Fix.** Nodes that no coordinator calls exchange their catalogs with random members. The confirmation brings every survivor to the newest one, and the recovered log adopts it, with its rules. A node that was dropped all the same, because it was unreachable, gets `node-removed`.

**Test.** `TestForcedRemovalKeepsWhatOnlyAnAddedNodeKnows`.

**Cost.** A field of cluster version 2. A forced removal waits until its node has run for 5 s.
