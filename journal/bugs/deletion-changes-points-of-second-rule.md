# A deletion changed the newest points of a rule over a recorded name

- **Found by:** a model's independent test, alerting/04.
- **Showed:** Deleting `{instance="b"}` changed the returned points of `sum(instance:load:max)` from 11 to 1, as on f86673b.
- **Cause:** `findDeletedInputs` listed stored series only, so it missed a deleted recorded series without a stored point.
- **Fix:** It also computes the unstored series that the deletion matches.
- **Test:** `TestDeletionOfAnUnstoredSeriesChangesNoPointOfItsReader`.
- **Cost:** A deletion evaluates the matching part of each recorded name that another rule reads; not measured.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
