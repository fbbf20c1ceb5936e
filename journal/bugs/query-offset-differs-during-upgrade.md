# Old and new nodes gave different points of a `query_offset`

- **Found by:** a developer's reading.
- **Showed:** During a rolling upgrade, a recorded name ended at the watermark on old nodes, and one offset earlier on new ones.
- **Cause:** The fix of `recording-rule-ignores-query-offset.md` did not depend on the cluster version.
- **Fix:** Recording rules follow their offset from cluster version 2 on.
- **Test:** `TestQueryOffsetOfARecordingRuleWaitsForTheUpgrade`.
- **Cost:** When the last node upgrades, the newest offset of points is hidden until it is due, and the unstored points of a reader with a smaller offset are recomputed once.
