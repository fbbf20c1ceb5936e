# An interrupted deletion hid late samples from the readers of a recorded name

- **Found by:** a model's review of the deletion code. It is reproduced in a unit test only.
- **Showed:** A deletion of `{instance="b"}` failed between its two records. A late sample then raised `r{instance="b"}` to 100, but the recorded `sum(r)` stayed 11. A retry still left points in the sum that `r` no longer had.
- **Cause:** The [first record](deletion-during-batch-changes-reader-points.md) retained copies of the points of `r`. They took precedence over the computed ones, which only the second record hides.
- **Fix:** The first record is provisional, and the second replaces it. Only an evaluation that spans the replacement reads its samples.
- **Test:** `TestInterruptedDeletionHidesNoLateSampleFromReaders`.
- **Cost:** One optional field in the records of deletions.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
