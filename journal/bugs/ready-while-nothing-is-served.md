# A node was ready while it served nothing

**Found by** a model's independent test, membership/13 and known-core/27.

**Symptom.** `/-/ready` gave 200 while a partition was stopped, or while the node could not dial its peers. `panedb node remove` also accepted a node without which groups had no majority.

**Cause.** Readiness covered only the node's own replicas and received directives. The removal counted demoted replicas as voters.

**Fix.** Each node asks the coordinator every second whether all partitions serve, and calls one peer on a connection that it dials. After 5 s of failures it is not ready. A removal asks the replicas themselves.

**Test.** `TestStoppedPartitionPreventsReadinessAndRemoval`, `TestNodeThatCannotDialIsNotReady`.

**Cost.** Two small calls per node and second, fewer in large clusters; not measured. The first needs cluster version 2.
