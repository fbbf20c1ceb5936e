# A deletion that waited changed the points of series that arrived meanwhile

- **Found by:** a model's independent test, history/01.
- **Showed:** A host's backlog arrived while a deletion waited for the retries after a fault. Its recorded sums fell from 11 to 1 at the 204.
- **Cause:** The deleted series and the rules that read them were listed only before the wait.
- **Fix:** They are listed again after it.
- **Test:** `TestDeletionKeepsThePointsOfSeriesThatArriveDuringItsWait`.
- **Cost:** A second listing after a wait; not measured.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
