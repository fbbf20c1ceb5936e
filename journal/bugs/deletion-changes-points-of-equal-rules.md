# A deletion changed the points of equal rules with different query offsets

- **Found by:** a model's review of the deletion code. It is reproduced in a unit test only.
- **Showed:** Two groups had the same rule, the second with `query_offset: 1m`. After an input was deleted, the last minute of `sum` lost its share, and `topk` gained points.
- **Cause:** Both rules have one key in the record of a deletion, and the last rule's times replaced the first's.
- **Fix:** The key gets the latest times and all failed steps. With separate keys, the delayed rule would compute other points for steps that the first has returned.
- **Test:** `TestDeletionChangesNoPointOfEqualRulesWithDifferentQueryOffsets`.
- **Cost:** None.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
