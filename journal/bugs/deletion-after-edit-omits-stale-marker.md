# A deletion after a raised `interval` left the old series unended

- **Found by:** a model's independent test, points/07.
- **Showed:** The old series stayed beside the new ones for 5 minutes, and a sum counted both.
- **Cause:** The last frozen point was searched one interval before the stale markers, which an ended rule writes at its successor's first step.
- **Fix:** The search starts at the rule's own last step.
- **Test:** `TestDeletionAfterARaisedIntervalEndsTheOldSeries`.
- **Cost:** None.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
