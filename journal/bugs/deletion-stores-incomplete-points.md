# A deletion stored incomplete recorded points

- **Found by:** a tester of the fixes, alerting/01.
- **Showed:** Deleting one obsolete series while the other producers were a minute late fixed their recorded sum at 0, and an alert on it fired.
- **Cause:** The fix of `deletion-removes-recorded-points.md` stored every affected step through the watermark.
- **Fix:** It stores no step for which most producers of one of the rule's selectors are behind. Not covered: steps for which alerts wait on a minority of producers, after a fault or for their own alerts, are still stored if they read a deleted series.
- **Test:** `TestDeletionStoresNoStepThatLacksMostProducers`.
- **Cost:** Those incomplete steps lose the deleted series' share. A deletion lists the producers of each affected rule; not measured.
