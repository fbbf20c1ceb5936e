# Removing an added query offset leaves a gap (partly open)

- **Found by:** a tester of the fixes, history/02.
- **Showed:** After `query_offset` went from 0 to 5m and back, the name lacked 5 minutes of points, which later answers had.
- **Cause:** The ended rule without an offset counted as evaluated through the watermark, so the new rule did not take over the held-back steps.
- **Fix:** An ended rule no longer counts once a later rule has passed its start. **Still open:** the offset is removed before it has elapsed once. Two attempts failed. Ignoring the ended rule then too drops the delayed rule, which has no step, and so changes its readers' points. Keeping that rule for 1 ms changed readers' points when the labels changed too.
- **Test:** `TestRemovalOfAnAddedQueryOffsetLeavesNoGap`; the open part is `history/02`. In 400 simulated sequences of four reloads that change offsets and expressions, a reader's past points changed in 11 before the fix, and in 3 of those after it. The 3 change labels and offset in close reloads; they are not analyzed, and were not run on real nodes.
- **Cost:** None known.
