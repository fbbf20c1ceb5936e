# A deletion stored incomplete recorded points

- **Found by:** a model's independent test, alerting/01.
- **Showed:** Deleting one obsolete series while the other producers were a minute late fixed their recorded sum at 0, and an alert on it fired.
- **Cause:** The fix of `deletion-removes-recorded-points.md` stored every affected step through the watermark.
- **Fix:** It stores no step that lacks a sending producer of the affected series, or the `ALERTS` samples that it reads. For 90 s after a fault it waits, or gets 503: leaving those steps unstored changed complete points (a model's independent test, points/02). Only after 10 minutes of recurring faults does it leave them. A first fix waited only for a majority, and so still stored the steps of a late minority. A producer does not count if the rule keeps its instance apart from the deleted ones, or if all its selected series are deleted.
- **Test:** `TestDeletionStoresNoStepThatLacksMostProducers`, `TestDeletionFreezesOnlyCompleteSteps`, `TestDeletionFreezesNoStepThatLacksItsAlerts`, `TestDeletionWaitsForTheRetriesAfterAFault`, `TestDeletionFreezesNoStepThatRecurringFaultsHold`.
- **Cost:** Those incomplete steps lose the deleted series' share. A deletion of a rule's input is unavailable for 90 s after a fault. It lists the producers of each affected rule; not measured.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestDeletionKeepsTheShareOfItsSamplesAndSparesLaterOnes`.
