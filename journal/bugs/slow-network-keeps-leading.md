# A node with little bandwidth kept its leaderships

**Found by** a model's independent tests, known-core/22 and known-core/25.

**Symptom.** One node's network carried 20 kB/s. The others acknowledged no fleet-wide write, and after ten minutes senders lost samples.

**Cause.** Heartbeats and barriers are small and still passed, so nothing judged the leader by its appends.

**Fix.** A node is degraded, as by a slow disk, while most of its running peers have not received an append after 2 s. An ordinary transfer needs those appends, so when it times out the leader tells its successor to campaign without them. A degraded node campaigns later than the others.

**Test.** `TestNetworkIsSlowIfMostPeersAcknowledgeLate`, `TestDegradedLeaderWhoseAppendsAreLostIsReplaced`.

**Cost.** The writes in flight at such a handover have an unknown outcome and are sent again. A node that is slow only inbound is not detected.
