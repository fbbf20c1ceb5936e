# Old and new nodes gave different points of a `query_offset`

- **Found by:** a developer's reading; the changed past points by a model's independent test, points/03.
- **Showed:** During a rolling upgrade, a recorded name ended at the watermark on old nodes, and one offset earlier on new ones.
- **Cause:** The fix of `recording-rule-ignores-query-offset.md` did not depend on the cluster version.
- **Fix:** Recording rules follow their offset from cluster version 2 on. A first fix applied it to all unstored steps, which changed the past points of readers; the rule set now records the watermark from which it applies.
- **Test:** `TestQueryOffsetOfARecordingRuleWaitsForTheUpgrade`.
- **Cost:** After the last node upgrades, such a name has no new point for one offset.
