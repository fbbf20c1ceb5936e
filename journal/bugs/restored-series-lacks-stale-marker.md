# A recorded series that ended just after a backup had no stale marker (partly open)

- **Found by:** a model's independent test, restores/03.
- **Showed:** A series whose last point was the backup's last step stayed in answers, and in recorded sums, for 5 minutes.
- **Cause:** Stale markers follow from the preceding computed step, and the first step after a restore has none.
- **Fix:** That step ends the series that have a stored point at the preceding one, as the step after a deletion does.
- **Test:** `TestRestoredClusterEndsRecordedSeriesLikeItsSource`, `TestRestoredSeriesIsNotEndedByARuleWithAnotherInterval`.
- **Cost:** One more read in each query of that step, until it is stored.
- **Open:** There is still no marker if rules with different intervals or query offsets record the name, or if the rule fails at either step. One rule would otherwise end another's series between two of its points. `TestRestoredSeriesOfRulesWithDifferentIntervalsLacksItsStaleMarker` is an expected failure.
