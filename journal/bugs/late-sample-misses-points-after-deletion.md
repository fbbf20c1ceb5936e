# A deletion stopped the correction of recorded points

- **Found by:** a developer's tests of the [earlier fixes](deletion-removes-recorded-points.md).
- **Showed:** After an input of `sum(load)` was deleted, a late sample no longer changed the points of the last 15 minutes. Steps that lacked a late producer lost the deleted share instead.
- **Cause:** The deletion stored those points, and a stored sample is final. No design without the deleted samples is right: late samples can move `quantile` or `topk` to any deleted value, so the points depend on each of them until they are final.
- **Fix:** The record of a deletion retains the deleted samples that unstored steps read. Only the steps that preceded the deletion read them, and they expire after those are stored. Such a deletion stores no point, and need not wait after a fault.
  - **Still open:** partitions cannot merge retained samples, so those steps gather all their inputs. That would make a large rule fail, so a rule beyond the [limits](../../docs/keeping-data.md#deletion) is still frozen. A full fix needs tombstones that the reads of rules can ignore, in the store and in every summary; it was not attempted. Before cluster version 2, nothing is retained.
- **Test:** `TestRecordedPointsIgnoreTheDeletionOfTheirInputs` (seeded, against a cluster without the deletions), `TestLateSamplesCorrectThePointsThatReadADeletedSeries`, `TestLateSampleCorrectsAPointThatReadsADeletedSeries`, `TestRulesBeyondTheLimitsOfRetentionAreFrozen`. The open part is `TestLateSampleMissesThePointsThatADeletionStored` and `TestDeletionChangesIncompleteRecordedPoints`.
- **Cost:** Two optional fields in the records of deletions. Deleted samples stay in the metadata for about 20 minutes. Queries of the affected steps gather raw samples, and each deletion asks the partitions for their producers; not measured.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestDeletionKeepsTheShareOfItsSamplesAndSparesLaterOnes`.
