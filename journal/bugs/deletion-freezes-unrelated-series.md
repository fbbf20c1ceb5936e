# A deletion froze recorded series that read no deleted one

- **Found by:** a model's independent test, points/05.
- **Showed:** After deleting `{job="web",code="500"}` and `{job="db",code="200"}` in one call, a late sample did not correct `{job="web",code="200"}`.
- **Cause:** One set held the labels of all deleted series, so every combination matched.
- **Fix:** Each label has a mask of the series, and one of the selectors, that have it. That is exact for 32 series. Beyond that, combinations within one selector can still match.
- **Test:** `TestDeletionFreezesNoCombinationOfItsLabels`.
- **Cost:** 12 bytes per label instead of 4, for at most 100,000.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
