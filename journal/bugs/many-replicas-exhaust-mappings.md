# Many replicas with a year of history can exhaust the memory mappings (open)

- **Found by:** a model's reading of the fix for [years of retention](years-of-blocks-exhaust-mappings.md).
- **Shows as:** a store with a year of history has 257 mappings, so 256 replicas pass Linux's default limit of 65,530. Not run on a node.
- **Cause:** each block is a mapping, and the bound of 256 blocks applies to a replica, not to the process.
- **Not fixed:** a bound of 64 blocks gives 69 mappings in the test. It only moves the limit to about 950 replicas, and every node with over three months of history would rewrite its blocks after the upgrade. A bound for the process was not built.
- **Test:** `TestManyReplicasWithAYearOfHistoryExceedTheMappingLimit`, an expected failure.
- **Remedy:** raise the sysctl `vm.max_map_count`, or add nodes.
