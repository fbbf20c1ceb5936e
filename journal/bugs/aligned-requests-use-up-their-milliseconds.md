# Merged deltas of over 17 requests were refused

- **Found by** a model's independent tests.
- **How it showed:** Of 20 pods with aligned intervals whose `instance` is removed, three got `sample-conflict`. So did the later chunks of an export of 36,000 deltas. A takeover of `independent` deltas dropped all but 17 held ones of one millisecond, with no reply to say so.
- **Cause:** Each write needs a sample of its own, and a delta moved by at most 16 ms.
- **Fix:** From cluster version 8 it moves by up to 999 ms. Deltas that are aligned to a second thus stay within the second into which the first move took them. A takeover adds its deltas up.
- **Rejected on paper:** Adding a delta to a saved sample has no limit. But whether that sample is still in the mutable head differs between replicas, and a retraction freezes the head for each request. Holding a sum until its epoch would put acknowledged values outside the store, where backups, deletions and progress do not look; and a late backlog would still take a millisecond for each epoch.
- **Tests:** `TestMergedDeltasOfManyAlignedRequestsAddUp`, `TestManyChunksOfMergedDeltasAddUp`, `TestDeltasMoveByUpToASecondThroughRestartsAndRestores`, `TestTakeoverSavesAllHeldDeltasOfOneMillisecond`.
- **Cost:** A lookup reads the records of a second instead of 17 ms. A delta that has moved by over 16 ms can be reported as a conflict if it is resent after the lateness window.

**Still open.** This raises the limit and does not remove it: a series has 1,000 samples a second. Further aligned requests are refused (`TestMergedDeltasOfOverAThousandAlignedRequestsAreRefused`), and already the 251st if each has four deltas.

**Memory.** Merged deltas still [fill the memory](fixes-of-merged-streams-break-ordinary-use.md) of unmerged ones. Counting each once in any grouping is a test of membership, which takes at least log2(1/p) bits for each delta at a rate of losses p. Release 4df59eb avoided that only by doubling regrouped resends. Packing the records of a sum would give 13 bytes instead of 32, by calculation, and a second representation in each reader of the table. That was not built.
