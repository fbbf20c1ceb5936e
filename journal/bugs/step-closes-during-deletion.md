# A step that closes at the end of a deletion loses the deleted share

- **Found by:** a developer's reading of the [deletion's passes](deletion-removes-recorded-points.md). It is not reproduced on a real node.
- **Showed:** The step's point was 11 during the call, and 1 after it.
- **Cause:** The record covers the steps through the watermark of the last pass, and the partitions delete later.
- **Fix:** None tried. Further passes only move the gap. A fix must hold the watermark until every partition has deleted, or let rules read past tombstones.
- **Test:** `TestDeletionChangesAStepThatClosesAfterItsLastPass`, an expected failure.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestDeletionIncludesTheStepsAndSeriesThatArriveUntilItBegins`.
