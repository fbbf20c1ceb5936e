# A recorded series that ends just after a backup has no stale marker

- **Found by:** a model's independent test, restores/03.
- **Showed:** A series whose last point was the backup's last step stayed in answers, and in recorded sums, for 5 minutes.
- **Cause:** Stale markers follow from the preceding computed step, and the first step after a restore has none.
- **Failed attempt:** That step ended the series that have a stored point at the preceding one, as the step after a deletion does. But a stored point does not say who wrote it. A model's independent tests showed markers on live series, and wrong sums: on those of another rule of the name (resumes/01), and on those of a sender with timestamps on the rule's grid (resumes/04). No narrowing tells a sender's series from the rule's, so it was undone.
- **Test:** `TestRestoredSeriesThatEndsAtTheFirstStepLacksItsStaleMarker`, an expected failure. `TestRestoredSeriesIsNotEndedByAnotherRuleOfItsName` and `TestRestoredSeriesOfASenderIsNotEndedByARuleOfItsName` fail with the attempt.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestRestoredSeriesThatEndsAtTheFirstStepGetsAStaleMarker`.
