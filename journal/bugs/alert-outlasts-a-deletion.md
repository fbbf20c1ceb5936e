# An alert that outlasts a deletion writes the deleted labels again

- **Found by:** a model's reading of the code, for the first two triggers. Writing their test showed the third.
- **Shows as:** after the 204, `ALERTS` and `ALERTS_FOR_STATE` have a series with a deleted label, if:
  - the alert has `keep_firing_for`, and so goes on firing;
  - its step was evaluated before the deletion, and written after it;
  - the deletion waits for a recording rule. Its newest samples stay visible meanwhile, so the alert fires for up to the lookback.
- **Cause:** a deletion selects the samples that were saved before its call. These points are saved later, and describe alerts that did fire.
- **Not fixed.** No fix was built. These were considered:
  - Ending the alert, or omitting its points, changes notifications: a reader with `unless ALERTS` would page.
  - Removing `ALERTS` through the end of the deletion also removes the points of a host that is still written, of an `absent()` alert that the deletion has started, and those that a sender has had acknowledged since.
  - Conditional writes, as for recorded points, would close only the second trigger.
- **Remedy:** a second deletion, once the alert has ended.
- **Test:** `TestAlertThatOutlastsADeletionWritesItsLabelsAgain`, an expected failure.
