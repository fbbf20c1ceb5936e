# An alert that outlasts a deletion writes the deleted labels again

- **Found by:** a model's reading of the code, for the first two triggers. Writing their test showed the third.
- **Shows as:** after the 204, `ALERTS` and `ALERTS_FOR_STATE` have a series with a deleted label, if:
  - the alert has `keep_firing_for`, and so goes on firing;
  - its step was evaluated before the deletion, and written after it;
  - the deletion waits for a recording rule. Its newest samples stay visible meanwhile, so the alert fires for up to the lookback.
- **Cause:** a deletion selects the samples that were saved before its call. These points are saved later, and describe alerts that did fire.
- **Not fixed.**
- **Undone, for the third trigger:** the end of a pending deletion also removed the later points of the matching alerts that had ended, if no selected series had been continued. The clients' own `ALERTS` stayed. A model's independent test deleted `{team="a"}`, while an alert over other series, whose rule sets that label, started, paged and resolved. All 8 of its points were removed, which is worse than the bug. Requiring a start before the call would still remove the later points of such an alert. A right fix must know that the alert's own inputs were deleted.
- **Rejected:** omitting the points when they are written. The writer cannot tell such an alert from an `absent()` with the same label, and a reader with `unless ALERTS` would page.
- **The other triggers:**
  - With `keep_firing_for` the alert does fire, as in Prometheus, and a rule must mean the same here. Its `ALERTS` cannot both exist and lack the label.
  - A step that is being written needs conditional writes, as for recorded points; those were not built.
- **Remedy:** a second deletion, once the alert has ended.
- **Test:** `TestAlertThatOutlastsADeletionWritesItsLabelsAgain`, an expected failure. `TestEndOfAPendingDeletionKeepsTheLaterAlertsOfOtherSeries` has the case that undid the fix.
