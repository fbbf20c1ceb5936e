# Connections that were blocked in one direction stopped the cluster

**Found by** a model's independent test, known-core/01, known-core/02, known-core/23 and known-core/24.

**Symptom.** A firewall dropped only the connections to, or only those from, one node. Writes or queries failed on the other nodes, and senders lost samples.

**Cause.** Heartbeats and reports use whichever connection exists, so the node kept its roles. Writes, appends and scans need a connection that the sender dials.

**Fix.** If a peer cannot be dialed, directly or through a relay, but answers on a connection that it has dialed, that connection carries all lanes. Two nodes that share no Raft group, of which neither is the coordinator, may have no such connection. The blocked pair then still fails its calls.

**Test.** `TestPeerThatCannotBeDialedIsReachedInReverse`.

**Cost.** On such a path, heartbeats can queue behind large requests; not measured.
