# Deleting a recorded series through its last point changed its readers

- **Found by:** a model's independent test, fences/01.
- **Showed:** With `end` between the last point and the stale marker, a rule that read the series counted it for 5 more minutes.
- **Cause:** f008955 hid a stale marker that ends only deleted points. Readers retained those points, but not the marker.
- **Fix:** Only a marker of a step that is evaluated after the deletion is hidden. No retained step reads it.
- **Test:** `TestDeletionThroughTheLastPointKeepsTheStaleMarkerForReaders`.
- **Cost:** The field `visibleThrough` in the deletions document of cluster version 2.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
