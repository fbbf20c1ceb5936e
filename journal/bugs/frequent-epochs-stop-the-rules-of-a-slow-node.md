# Frequent epochs stopped the alert rules of a slow node

**Found by** a model's independent test, journals/02.

**Symptom.** One node's links had 0.8 s of latency, and a client opened 20 epochs a second with `min_watermark`. That node's rules failed with `store-epoch-unavailable` for as long as both lasted.

**Cause.** A replica kept the producers' progress for 16 barriers, here 0.8 s. The slow node's newest epoch had expired when its request arrived.

**Fix.** A replica also keeps the records of the last 30 s, within 512 KiB.

**Cost.** Up to that much memory per replica for their entries. Where hundreds of one partition's producers lag and advance at every barrier, the limit leaves little more than 16 records, so a slow node's rules can still stop.

**Test.** `TestEpochRecordsExpireByAgeAndSize` in `internal/watermark`; its case "large records" shows the limit.

The size limit is per replica, which is a regression (a model's independent test, gaps/05, now the expected failure): with 256 replicas in 256 MiB, 12,000 lagging producers and 20 epochs a second, writes get 503. With 64 replicas they do not. The fix stays, because senders retry those writes, and the old bug stopped alerts with the default settings.
