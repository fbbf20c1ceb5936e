# Reloads of a query offset left a gap, and changed past points

- **Found by:** a model's independent test, history/02; the other effects by a developer's seeded test.
- **Showed:** After `query_offset` went from 0 to 5m and back, the name lacked up to 5 minutes of points, which later answers had. After close reloads of offsets and labels, a reader's past points changed, or vanished when a deletion stored its input. After an offset was lowered and the labels changed, the old and the new series both had a value.
- **Cause:** Each definition decided alone which of its samples were visible. An ended rule counted as evaluated through the watermark, and its stale markers kept its own offset, but had the successor's once they were stored. A rule that was replaced before its first step was forgotten, although it had hidden samples from readers.
- **Fix:** One function gives the visible time of a rule at any watermark, from its chain of successors; queries, readers, stored samples and reloads use it. A rule without a step stays in that chain, which is ordered by load. A rule that is added again before the stale markers of the removed one succeeds it.
  - Failed attempts: ignoring an ended rule only after its successor's first step left the gap of a quick revert. Ignoring it at once dropped the delayed rule, and changed its readers' points. Keeping that rule for 1 ms did so when the labels changed too.
- **Test:** `TestReloadsOfQueryOffsetsFollowAStepwiseEvaluation` (seeded; 128 of 150 seeds failed before), `TestRemovalOfAnAddedQueryOffsetLeavesNoGap`.
- **Cost:** From cluster version 2 on, the rule set keeps ended recording rules without a step for a day, like the others.
