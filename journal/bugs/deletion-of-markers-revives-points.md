# Deleting panedb's own metrics revived deleted points

- **Found by:** a model's independent test, points/04.
- **Showed:** After a deletion of `{__name__=~"panedb_.*"}`, deleted recorded points returned, and `absent` gained some.
- **Cause:** Without its boundary, a name's stored steps were computed again. A first fix hid only the points that the same deletion selected.
- **Fix:** While there are recording rules, a deletion spares their four marker metrics.
- **Test:** `TestDeletionKeepsTheMarkersOfRecordingRules`, `TestDeletionOfAllSeriesAddsNoRecordedPoint`.
- **Cost:** Those metrics leave only by retention.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
