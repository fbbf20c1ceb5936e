# Answers after a deleted stale marker changed when their steps were stored

- **Found by:** a model's independent test, fences/03.
- **Showed:** A deletion with `start` removed the last points and the stale marker of a recorded series. Later steps omitted the series, and had it once stored.
- **Cause:** Queries expanded the rule directly after the deleted steps, while the last remaining point was within the lookback.
- **Fix:** Queries read the recorded points until one lookback after the deletion's `start`.
- **Test:** `TestDeletedStaleMarkerGivesEqualComputedAndStoredAnswers`.
- **Cost:** Up to 5 more minutes of steps are not pushed down after such a deletion; not measured.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
