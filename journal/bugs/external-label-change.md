# A changed external label left the old alert firing

- **Found by:** a model's independent test, known-rules/17.
- **How it showed:** After a restart with another `--external-label`, the old label set stayed active for an hour.
- **Cause:** External labels were added when an alert was encoded, and were no part of its state.
- **Fix:** They are saved with the rule. When they change, each firing alert ends under the old labels and starts under the new ones. Label templates that read `$externalLabels` are expanded at every step.
- **Test:** `TestChangedExternalLabelEndsTheOldLabelSet`.
- **Cost:** Needs cluster version 2.
