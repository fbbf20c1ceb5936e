# After a failover, firings of a history load were notified behind newer ones

- **Found by:** a run that killed a node just after a history load; then by reading.
- **Cause:** A history load skips steps, and only the evaluator's memory said so. The saved state has a first and a last step. The next evaluator added all steps in between, and a late sample made it read them. It sent five notifications for firings that had never been evaluated.
- **Fix:** The last skipped step is added as a failed one, and everything through it is settled at once. No format changes. That step also ends the pending alerts of a slow history, which a flag on the following step had done, and a failover had lost.
- **Test:** `TestNextEvaluatorReadsNoStepThatAHistoryLoadHasSkipped`.
