# An evaluation that spanned a deletion lost the deleted points

- **Found by:** a model's independent test, fences/04.
- **Showed:** Sums over a recorded name were too low while its series were deleted.
- **Cause:** One record both retained the points and hid them, from an epoch that was already published. An evaluation took its rule from the set before the record, and its inputs from the set after it.
- **Fix:** The retained samples are committed first. A second record hides the points, from an epoch that opens after that commit.
- **Test:** `TestEvaluationThatSpansADeletionReadsTheDeletedPoints`.
- **Cost:** One more epoch and commit in a deletion that both retains samples and hides points; not measured. That lengthens the last moment of a deletion, in which a step that closes loses the deleted share.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
