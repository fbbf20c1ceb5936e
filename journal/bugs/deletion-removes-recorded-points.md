# A deletion removed, added or changed the newest recorded points

- **Found by:** a model's independent test, keeping/07 and tools/03; the added points by a developer's reading.
- **Showed:** Deleting a raw metric removed the last 10 to 15 minutes of the names recorded from it. After the first fix, steps still gained points: under `absent`, `unless`, `topk` or a comparison, where the rule had failed, and in the rules that read those. Deleting a recorded name left its newest points, and with a time range gave them other values.
- **Cause:** Unstored points exist only as the expression over the present samples. Storing a point keeps it, but nothing kept one absent.
- **Fix:** A deletion first stores the points whose series and steps can read a deleted sample. It then adds those series and steps, the failed steps and the deleted recorded series to the cluster document `rules-deletions`, and only then deletes. Computed samples there are ignored, and the next step writes its stale markers from the stored points. Each rule has its own timeout, since one minute for all could fail every retry; further passes take the steps that close meanwhile. A crash after any of the three changes no other answer.
  - Rejected: comparing the points before and after loses them at a crash, and cannot hide a step that had failed.
  - **Still open:** for a rule that is too large for [retained samples](late-sample-misses-points-after-deletion.md), late samples no longer correct the stored points. Its [incomplete](deletion-stores-incomplete-points.md) steps, and the steps of any rule that close after the last pass, are computed without the deleted series. Before cluster version 2 there is no document, so points can still be added.
- **Test:** `TestDeletionChangesNoRecordedPoint`, `TestDeletionAddsNoRecordedPoint`, `TestDeletionOfARecordedNameRemovesItsUnstoredPoints`, `TestDeletionKeepsTheStepsThatCloseMeanwhile`, `TestDeletionStoresNoPointThatAConcurrentOneHides`, `TestDeletionOfAllSeriesAddsNoRecordedPoint`, `TestDeletionOfATimeRangeChangesNoRecordedValue`, `TestLateSamplesCorrectThePointsThatADeletionSpares`, `TestRecordsOfDeletionsExpire`; the open parts are `TestLateSampleMissesThePointsThatADeletionStored` and `TestDeletionChangesIncompleteRecordedPoints`.
- **Cost:** A deletion evaluates the affected rules, and fails while it cannot. Every node compiles the rule set again, and gathers the points of the affected steps. With 2 MiB of pending records, such deletions get 503. Not measured.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestRecordedPointsFollowAStepwiseEvaluation`.
