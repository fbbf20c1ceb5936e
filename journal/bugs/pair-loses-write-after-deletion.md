# A pair's write after a deletion was acknowledged and lost

**Found by** a model's independent tests, shares/03 and erasures/01.

**Symptom.** After `delete_series`, both replicas wrote 8 corrected samples. The newest was saved from neither, at any resend. Their stale marker was dropped too, so the series stayed in answers for 5 more minutes (erasures/01).

**Cause.** An election dropped a value at or near its newest saved timestamp without a lookup in the store, although a deletion had removed that value. It also still took the series for ended.

**Fix.** A deletion records the newest such timestamp that it can have removed. An election whose newest value is not later asks the store, and decides a stale marker again if the stored one is gone. The first fix covered only values. The second did not look for the stored marker, so an unrelated deletion could add an earlier one (recoveries/05); it also let a deleted value cancel a marker (recoveries/06).

**Test.** `TestPairRewritesDeletedSamples`, `TestPairRewritesADeletedStaleMarker`, `TestPairRewritesAStaleMarkerBeforeADeletedValue`, `TestUnrelatedDeletionAddsNoStaleMarker`.

**Cost.** A deletion reads every election once, and each pair's series can need lookups until it has a later sample. The elections in manifest 4 have one more number.
