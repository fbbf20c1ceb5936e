# An alert that outlasts a deletion writes the deleted labels again

- **Found by:** a model's reading of the code, for the first two triggers. Writing their test showed the third.
- **Shows as:** after the 204, `ALERTS` and `ALERTS_FOR_STATE` have a series with a deleted label, if:
  - the alert has `keep_firing_for`, and so goes on firing;
  - its step was evaluated before the deletion, and written after it;
  - the deletion waits for a recording rule. Its newest samples stay visible meanwhile, so the alert fires for up to the lookback.
- **Cause:** a deletion selects the samples that were saved before its call. These points are saved later, and describe alerts that did fire.
- **Fix of the third trigger:** from cluster version 8 on, the end of a pending deletion also removes the later points of its alerts, if no selected series has been continued, and all selected alerts of that name have ended. The partitions list the `ALERTS` samples of clients meanwhile, as for recorded names, and those stay. The removal is logged, so readers of `ALERTS` do not evaluate those steps again.
- **Wrong first version:** it logged the wider range for the deletion's own selectors, which would have kept late samples from correcting other alerts in those steps.
- **Rejected:** omitting the points when they are written. The writer cannot tell such an alert from an `absent()` with the same label, and a reader with `unless ALERTS` would page.
- **Left:**
  - With `keep_firing_for` the alert does fire, as in Prometheus, and a rule must mean the same here. Its `ALERTS` cannot both exist and lack the label.
  - A step that is being written during a deletion that waits for no rule. It needs conditional writes, as for recorded points; those were not built.
  - A deletion that a restore has begun, or that a failing rule has held long after its steps were settled.
- **Remedy:** a second deletion, once the alert has ended.
- **Test:** `TestEndOfAPendingDeletionRemovesTheAlertsThatItsSamplesHaveProlonged`. `TestAlertThatOutlastsADeletionWritesItsLabelsAgain` is an expected failure for the first two.
- **Cost:** two reads at the end of a pending deletion, in a tenant with alert rules.
