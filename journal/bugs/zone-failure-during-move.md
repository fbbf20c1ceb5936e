# A zone failure stopped groups that were moving within that zone

**Found by** a model's independent test, membership/21.

**Symptom.** With one of three zones down, partitions with two of their four voters in it refused writes.

**Cause.** The destination was promoted before the source was removed.

**Fix.** The two swap in a joint configuration, in which the two unchanged voters are a quorum. Demoting the source first was rejected: it leaves two voters, so the failure of either other zone stops the group.

**Test.** `TestZoneFailureDuringAMoveStopsNoGroup`, `TestSimulationWithSwaps`.

**Cost.** Membership entries, checkpoints and Raft reports can name a swap, from cluster version 2 on. A move has as many changes as before.
