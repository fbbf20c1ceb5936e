# Many replicas with a year of history exhausted the memory mappings

- **Found by:** a model's reading of the fix for [years of retention](years-of-blocks-exhaust-mappings.md).
- **Showed as:** a store with a year of history had 257 mappings, so 256 replicas passed Linux's default limit of 65,530. Not run on a node.
- **Cause:** each file was mapped for its lifetime, and the bound of 256 blocks applies to a replica, not to the process.
- **Rejected:** a bound of 64 blocks, or a share of the limit per store. Either only moves the limit, to about 950 replicas, rewrites months of blocks, and leaves the archives of the index.
- **Fix:** a process maps blocks and archives up to a quarter of `vm.max_map_count`. Beyond that, the oldest mapping is replaced by an inaccessible one, which the kernel
  merges with its neighbors. The addresses stay, so no slice changes, and a read maps the file again. A file is evicted only while its store is in no call, so reads need no pin of their own.
- **Details:** a file that leaves the store is pinned for older views, because the replica may delete it. Those pins are bounded too: when a year expires at once, it goes over
  several checkpoints. At first compaction merged the blocks that were left, and so pinned them all; a run with `-race` showed it. Without a descriptor, a read waits, since that is no damage.
- **A fault of the first fix:** `Close` pinned every file of a store with an open reader, and a stopping node closes all stores while a peer's query may still read them.
  With 300 stores of 256 blocks, the 255th `Close` reached the kernel's limit and waited for ever; not run on a node. `Close` now pins no listed file. If the directory is then deleted,
  a read of an evicted file fails with `store-closed`, which is retried, and reports no corruption. Bounded pins would need that error too. `TestReaderOfAClosedStoreStaysWithinTheMappingLimit`.
- **Tests:** `TestManyReplicasWithAYearOfHistoryStayWithinTheMappingLimit` reads 300 stores of 256 blocks with 17,049 mappings. Two thirds of the histories of
  `TestRandomHistoriesMatchTheModel` evict every file between calls. `TestReaderOutlivesTheDeletionOfEvictedFiles`.
- **Cost:** two atomic operations per call. In `BenchmarkYearOfBlocks`, one series of 256 blocks takes 0.5 to 0.7 ms, and 6.6 to 7.9 ms if all are evicted. Heads and active index segments stay mapped; their number follows the replicas, not the history.
