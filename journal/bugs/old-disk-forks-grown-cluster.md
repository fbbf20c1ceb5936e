# An old disk of a node that was once alone forked the cluster

**Found by** a model's independent test, core/13, known-core/03 and known-core/19.

**Symptom.** The node elected itself, acknowledged writes that its peers never got, and panicked. The healthy nodes forwarded queries to it.

**Cause.** Invariant I1 asks the voters that the disk names, and this disk named none.

**Fix.** A sole voter stays silent until a current catalog agrees with its membership. For the metadata group the node first listens for callers, and asks them, its seeds and the members that it knows. A sole voter that learns of a newer membership discards its log, whose terms and indexes may collide with the group's. A node without `--join` that no member reaches within 3 s still forks, since nothing distinguishes it from a single node. At the first contact it exits, and its peers repair it at the next start; the writes that it took alone are lost.

**Test.** `TestSimulationWithADiskFromBeforeTheGrowth`, `TestDiskFromBeforeTheGrowthIsRepaired`, `TestNodeThatForkedInIsolationStopsAndIsRepaired`. `TestIsolatedFirstNodeServesAlone`, an expected failure, shows what remains.

**Cost.** A single node with a fixed peer port serves no earlier than 3 s after its start. With `--replicas 1`, a restarted partition waits for the coordinator.

**Since closed.** [Silence no longer confirms a sole voter](../founding.md). The expected failure is now `TestIsolatedFirstNodeWaitsForItsPeers`.
