# A restore reverted corrected recorded points

- **Found by:** a model's independent test, keeping/16.
- **Showed:** After a recent backup was restored into its own cluster, a recorded sum lost the late samples that had corrected it.
- **Cause:** The backup's unstored points were saved as samples, which win over the expression.
- **Fix:** The client marks those pages, and the node skips the steps that its rules have yet to store.
- **Test:** `TestRestoreKeepsCorrectedRecordedPoints`.
- **Cost:** Two optional parameters of the restore call.
