# A node with little bandwidth kept its leaderships

**Found by** a model's independent tests, known-core/22 and known-core/25.

**Symptom.** One node's network carried 20 kB/s. The others acknowledged no fleet-wide write, and after ten minutes senders lost samples.

**Cause.** Heartbeats and barriers are small and still passed, so nothing judged the leader by its appends.

**Fix.** A node is degraded, as by a slow disk, while most of its running peers have not received an append after 2 s. An ordinary transfer needs those appends, so when it times out the leader tells its successor to campaign without them. A degraded node campaigns later than the others.

**Test.** `TestNetworkIsSlowIfMostPeersAcknowledgeLate`, `TestDegradedLeaderWhoseAppendsAreLostIsReplaced`.

**Cost.** The writes in flight at such a handover have an unknown outcome and are sent again. A node that is slow only inbound is not detected.

**Still open.** known-core/22 fails in most runs on a heavily loaded machine, with no write for 21 to 60 s; a passing run has 5 to 10 s. The build that has just this fix fails as well, so the later path checks are not the cause. In some failed runs the slow node noticed its delay only after 25 s, or never. The likely reason, not proven, is that its saturated inbound direction leaves it few appends to send and to time. In others the two healthy nodes stalled too, which may be the machine's load. Timing inbound appends needs a new field in the Raft frame, and was not tried. The expected failure is `test/known/scripts/known-core/22-node-with-little-bandwidth-keeps-leading.py`.
