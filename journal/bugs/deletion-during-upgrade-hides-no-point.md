# A deletion during an upgrade hides no computed point

- **Found by:** a developer's reading of the [records of deletions](deletion-removes-recorded-points.md).
- **Showed:** At cluster version 1, deleting the top input of `topk(1, load)` added past points of another host. Deleting a recorded name left its unstored points.
- **Cause:** Only the record of a deletion keeps a point absent, and it needs cluster version 2.
- **Fix:** None tried. Nodes of f86673b would ignore the record, and still compute and store those points. Refusing every such deletion would also refuse the many that are served correctly.
- **Test:** `TestDeletionDuringAnUpgradeHidesNoRecordedPoint`, an expected failure.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestDeletionOfAnInputIsRefusedDuringAnUpgrade`.
