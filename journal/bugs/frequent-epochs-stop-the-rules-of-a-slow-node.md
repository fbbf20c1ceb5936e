# Frequent epochs stopped the alert rules of a slow node

**Found by** a model's independent test, journals/02.

**Symptom.** One node's links had 0.8 s of latency, and a client opened 20 epochs a second with `min_watermark`. That node's rules failed with `store-epoch-unavailable` for as long as both lasted.

**Cause.** A replica kept the producers' progress for 16 barriers, here 0.8 s. The slow node's newest epoch had expired when its request arrived.

**Fix.** A replica also keeps the records of the last 30 s, within 512 KiB.

**Cost.** Up to that much memory per replica for their entries. Where hundreds of one partition's producers lag and advance at every barrier, the limit leaves little more than 16 records, so a slow node's rules can still stop.

**Test.** `TestEpochRecordsExpireByAgeAndSize` in `internal/watermark`; its case "large records" shows the limit.

The first fix had no limit for the node: with 512 replicas and 12,000 lagging producers, a node exceeded its 256 MiB by 3 MiB and refused writes (a model's independent test, gaps/05). Over 64 replicas now share 32 MiB: `TestReplicasOfANodeShareTheMemoryForEpochRecords`.

**Later.** From cluster version 3 on, alert rules [read their own inputs](../overdue-inputs.md), and replicas keep no such records: `TestStoppedListingKeepsNoRecords`.
