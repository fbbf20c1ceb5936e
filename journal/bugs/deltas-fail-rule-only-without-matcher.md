# A rule that deltas made fail had points under a matcher

- **Found by:** a model's independent test, senders/06.
- **Showed:** After another job sent OTLP deltas of a rule's metric, the recorded series had 28 points with `job="shop"`, and 15 without it or in a backup.
- **Cause:** The refusal of `rate` over deltas is a way to fail on other series, and the search for failed steps did not know it.
- **Fix:** In a cluster with deltas, the markers that a rule's counter functions can meet are among its risks.
- **Test:** `TestStepThatDeltasFailHasNoPointUnderAnyMatcher`.
- **Cost:** There, one small query per counter function of a recording rule and epoch; not measured.
