# A deletion stored incomplete recorded points

- **Found by:** a tester of the fixes, alerting/01.
- **Showed:** Deleting one obsolete series while the other producers were a minute late fixed their recorded sum at 0, and an alert on it fired.
- **Cause:** The fix of `deletion-removes-recorded-points.md` stored every affected step through the watermark.
- **Fix:** It stores no step that lacks a sending producer of the affected series, or that waits for retries after a fault. A first fix waited only for a majority, and so still stored the steps of a late minority. A producer does not count if the rule keeps its instance apart from the deleted ones, or if all its selected series are deleted.
- **Test:** `TestDeletionStoresNoStepThatLacksMostProducers`, `TestDeletionFreezesOnlyCompleteSteps`, `TestDeletionFreezesNoStepThatAFaultHolds`.
- **Cost:** Those incomplete steps lose the deleted series' share. A deletion lists the producers of each affected rule; not measured.
