# A restore into an idle cluster with the same rules never ended

- **Found by:** a developer's attempt to [correct restored points](late-sample-misses-restored-points.md).
- **Showed:** The restore kept waiting for the watermark, if the target's was older and the backup's last minute had only recorded points.
- **Cause:** Only that minute moves the watermark, and the target skipped its points as steps that it has yet to store.
- **Fix:** While the watermark is before the awaited time, the points at that time are saved.
- **Test:** `TestRestoreEndsInAnIdleClusterWithTheSameRules`.
- **Cost:** Late samples do not correct the points of that one step.
