# Wiped founders founded a second cluster

**Found by** a model's independent test, membership/10 and known-core/07.

**Symptom.** The founders of a grown cluster lost their disks, restarted with unchanged flags, and acknowledged writes that the real cluster never got.

**Cause.** Only a single initial peer listened for a coordinator, for 1.5 s, which is less than an election.

**Fix.** Every founding at a fixed peer address first listens for 3 s. Any member's Raft or control connection counts as an invitation, and an invited node grants no founding lease. Empty founders that no member can reach still found a cluster: they look exactly like a first start.

**Test.** `TestWipedFoundersJoinTheGrownCluster`. A [later rule](../founding.md) covers a single first node.

**Cost.** Founding takes 3 s longer, unless the peer port is 0.
