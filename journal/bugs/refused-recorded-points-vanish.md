# Recorded points that the store refused vanished

- **Found by:** a model's independent test, rules/21; a failed restore of such histograms was seen with keeping/02; the 24-hour limit was known from reading.
- **Showed:** `delta()` of a shrinking histogram had 21 points while computed, and none once stored. Points refused by a series limit vanished after 24 hours.
- **Cause:** Every refusal but a series limit counted as success, and the write path applied the checks for clients.
- **Fix:** Recorded and restored histograms may have negative counts, and recorded labels any length. Any other refusal but a conflict or expiry holds the boundary and fails the rule. After 12 hours the points bypass the series limits. Only a history load still skips steps that are 24 hours old: after a longer outage the boundary is searched for, and the recorder continues from it. A reload also removed a replaced definition after a day, stored or not; it now waits for its points.
- **Test:** `TestRefusedPointsStay`, `TestUnstoredPointsOutlastALongOutage`, `TestReloadKeepsAnEndedRuleUntilItsPointsAreStored`, `TestComputedHistogramsMayHaveNegativeCounts`, `TestOnlyRecordedSamplesBypassTheLabelLimits`.
- **Cost:** A recording rule can exceed the series limits after 12 hours. Catching up takes one batch per 15 minutes of an outage.
