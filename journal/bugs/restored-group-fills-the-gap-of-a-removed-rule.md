# A restored group fills the gap in which its rule was removed

Open. Release 60c1749 has it too. The parent of commit 57ce6ebb passes, so that commit brought it back.

- **Found by:** a model's independent test of [the fix for edited groups](restored-group-changes-its-newest-points.md).
- **How it showed:** A group was deleted 5 minutes before a backup, and posted again 3 minutes later. Its tenant was restored second, and had 36 points where the source had 24.
- **Cause:** `listChangeTimes` takes the first `Since` of equal rules, so that a renamed group is no change. It does so across a gap too, whose steps the restored rule then computes.
- **Why 57ce6ebb stays:** Without it, late samples miss the points of a renamed group, which was a regression. The added points are the expression's true values.
- **Fix:** None was tried. Equal rules should count as one only if their ranges touch.
- **Test:** `TestRestoredGroupFillsTheGapOfARemovedRule` is an expected failure.
