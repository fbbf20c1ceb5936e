# A deletion left OTLP deltas without their marker

**Found by** a model's independent tests, shares/04 and shares/05.

**Symptom.** `increase` returned 0 for deltas that total 60, instead of `delta-is-no-counter`: for deltas that another node saved within a minute of their metric's deletion (04), and after a `delete_series` that got 503 (05).

**Cause.** A node caches the markers that it has saved, and learned of a deletion only from a partition in which that had matched a series (04). The markers were deleted before their deltas (05).

**First fix**, in release 7a90b46. The deltas were deleted first, and the markers only once every partition had applied that. A write fence then made every node purge its cache, and the deltas that had arrived in between were deleted last. That took four commands per partition, of which three counted toward the limit of 128 (erasures/02: about call 50 got 503, against call 120 before). A call that failed after its first step still left deltas without a marker.

**Fix.** A delta [has a label](../otlp-labels.md#finding-deltas), which no deletion can separate from it. The markers of older deltas are deleted only by a call that names them. That had been rejected, because a job that switches to cumulative values stays refused. But markers now end at the upgrade, so that concerns only earlier ranges, and the error names the series to delete.

**Test.** `TestOnlyADeletionThatNamesMarkersDeletesThem`, `TestDeltasAfterADeletionOnAnotherNodeGetMarkers`, `TestRateIsRefusedExactlyIfItReadsADelta`.

**Cost.** None: a deletion needs no command for markers.

## Beside a recording rule

A model's independent test deleted `{__name__=~".+",job!="shop"}` in a cluster with deltas of 7a90b46 and a recording rule. That removed the markers of the kept deltas, so `increase` answered 0 instead of refusing. `TenantDeletion.QualifyMatchers` applied `excludeDeltaMarkers` only to a direct deletion, and `BeginDeletion` never did. All three ways to the partitions now go through `qualifySelection`. The matchers are part of the command, so no format changes. Test: `TestPendingDeletionKeepsTheMarkersThatItDoesNotName`.
