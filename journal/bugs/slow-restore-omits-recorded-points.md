# A slow restore omitted the newest recorded points

- **Found by:** a model's independent test, restores/04.
- **Showed:** A restore that took over 5 minutes, into a cluster with a watermark and the rules, lacked the newest recorded points, and exited with 0.
- **Cause:** Those points are sent first, and the cluster [skips the steps that it has yet to store](restore-reverts-recorded-points.md). It then stored these steps before their inputs were restored.
- **Fix:** The restore sends those points again at its end, and the node reads the boundaries at a new epoch for each page. Steps that were stored without inputs get the backup's points.
- **Test:** `TestSlowRestoreKeepsTheNewestRecordedPoints`, `TestComputedFilterSeesTheBoundaryOfTheCurrentPane`.
- **Cost:** `recorded.pages` is sent twice, and each of its pages opens an epoch.
- **Open:** A point that was stored from a part of its inputs stays, and the restore reports `sample-conflict`: `TestSlowRestoreReportsAPointThatWasStoredFromPartialInputs`, an expected failure. A batch that starts before the last input arrives and ends after the second pass is not reported; that race is not reproduced. A full fix must pause the storing of points during a restore.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestSlowRestoreKeepsTheNewestRecordedPoints`.
