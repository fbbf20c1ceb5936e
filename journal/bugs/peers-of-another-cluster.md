# Nodes exchanged writes and epochs with another cluster

**Found by** a model's independent test, membership/07 and membership/16.

**Symptom.** With a second cluster at a member's address, intact nodes acknowledged 661 samples that went there, and answered empty with watermark 0.

**Cause.** Only some messages carried the cluster ID.

**Fix.** The TLS certificate names the cluster, so the check covers every method. A node closes its earlier connections when it becomes a member. Nodes of release f86673b name no cluster, and are accepted.

**Test.** `TestMembersOfDifferentClustersRefuseEachOther`.

**Cost.** One more handshake per connection that was opened before joining; not measured.
