# A node with little bandwidth kept its leaderships

**Found by** a model's independent tests, known-core/22, known-core/25 and changes/09.

**Symptom.** One node's network carried 20 kB/s. The others acknowledged no fleet-wide write, and after ten minutes senders lost samples.

**Cause.** Heartbeats and barriers are small and still passed, so nothing judged the leader by its appends.

**Fix.** A node is degraded, as by a slow disk, while most of its running peers have not received an append after 2 s. An ordinary transfer needs those appends, so when it times out the leader tells its successor to campaign without them. A degraded node campaigns later than the others.

That alone failed known-core/22 in 3 of 4 runs: the node's inbound direction was full of forwarded writes, so it had no appends to time. Now the transport also times every lane's frames. A node whose frames reach one running peer late, and most others in time, tells that peer, which is then degraded. Timing only appends would miss senders that repeat one scrape, since those appends are small. After this, 4 of 4 runs had no write for 4.2 to 4.7 s.

With only its uplink slow, the node still kept half of its partitions (changes/09). It handed them over, and led them again within a second: a new leader took a follower that had not answered a heartbeat yet for healthy, and followed the plan to balance leaders. In its new term no append arrived, so every `Match` stayed 0 and no follower qualified as a successor. Now a follower that has not answered receives no planned transfer, and the forced successor needs no `Match`. Three runs then had no write for 2.0 to 2.3 s, against 60 s. After 30 to 40 s without a delay the node is given leaderships again, and hands them over again.

**Test.** `TestNewLeaderNeverTakesItsDegradedPredecessorForHealthy`, `TestDegradedLeaderThatReplicatedNothingIsReplaced`, `TestNetworkIsSlowIfMostPeersAcknowledgeLate`, `TestDegradedLeaderWhoseAppendsAreLostIsReplaced`, `TestLeaderThatReceivesOneLaneLateHandsOver`, `TestOnlyAMinorityOfRunningPeersIsToldOfCongestion`.

**Cost.** The writes in flight at such a handover have an unknown outcome and are sent again. A new peer message, from cluster version 2 on. A request that takes over 3.5 s to reach one node moves that node's leaderships for 30 s. One congested link degrades both of its ends, which paused writes for up to 8.5 s in changes/09's report. That stays: while only one peer sends much, a full inbound direction looks the same to both ends, and known-core/22 needs the report.
