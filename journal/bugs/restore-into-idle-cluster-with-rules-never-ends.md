# A restore into an idle cluster with the same rules does not end

- **Found by:** a developer's attempt to [correct restored points](late-sample-misses-restored-points.md).
- **Showed:** The restore kept waiting for the watermark, if the target's was older and the backup's last minute had only recorded points.
- **Cause:** Only that minute moves the watermark, and the target skips its points as steps that it has yet to store.
- **Failed attempt:** While the watermark was before the awaited time, the points at that time were saved. A model's independent test, resumes/02, showed that they overrode the target's own step: a recorded sum was 10 instead of 11 for good. Saving them only if no raw sample has that time would leave the same wrong value in fewer cases, so it was undone.
- **Test:** `TestRestoreIntoAnIdleClusterWithTheSameRulesWaitsForASender`, an expected failure. `TestRestoreOverridesNoUnstoredStepOfItsTarget` fails with the attempt.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestRestoreIntoAnIdleClusterWithTheSameRules`.
