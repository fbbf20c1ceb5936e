# Recorded points that the store refused vanished

- **Found by:** a model's independent test, rules/21; a failed restore of such histograms was seen with keeping/02; the series limit was known from reading.
- **Showed:** `delta()` of a shrinking histogram had 21 points while computed, and none once stored. Points refused by a series limit vanished after 24 hours.
- **Cause:** Every refusal but a series limit counted as success, and the write path applied the checks for clients.
- **Fix:** Recorded and restored histograms may have negative counts, and recorded labels any length. Any other refusal but a conflict or expiry holds the boundary and fails the rule. After 12 hours the points bypass the series limits. Not fixed: unstored points are still dropped once the watermark is 24 hours past them, as after an outage of that length.
- **Test:** `TestRefusedPointsStay`, `TestComputedHistogramsMayHaveNegativeCounts`, `TestOnlyRecordedSamplesBypassTheLabelLimits`.
- **Cost:** A recording rule can exceed the series limits after 12 hours.
