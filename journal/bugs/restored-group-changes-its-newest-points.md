# A restored group changed its newest points in a cluster with a watermark

- **Found by:** a model's independent test, which restored two tenants one after the other.
- **How it showed:** In the second tenant, a series that had ended stayed for 5 minutes: `count` was 2 instead of 1 in 19 steps. And if the source had edited the rule 2 minutes before the backup, 32 points from before the edit had the new expression's value. Both restores exited with 0.
- **Cause:** Only a cluster without a watermark adopts the backup's rules. In any other, a restored group is a new one, and computes the last 10 minutes itself, so that late samples correct them. The restore omits the backup's points of those steps. But the first step of a rule has no predecessor, and so no stale markers. And the rule is the source's last version, whenever that began.
- **Fix:** The restore saves the backup's stale markers of a rule's first step. A restored name starts no earlier than the last change of its rules in the source, and has the backup's points before that.
- **Rejected:** Starting each restored name where the backup ends. No late sample would correct its last 10 minutes, and the step without markers would only move.
- **Regression:** An independent test found that a renamed group counted as a change, so late samples missed the points before it. Only a rule with other points counts now, so one that was removed and added again [fills its gap](restored-group-fills-the-gap-of-a-removed-rule.md).
- **Test:** `TestLateSamplesCorrectThePointsOfARestoredGroupBeforeItsRenaming`, `TestRestoredGroupKeepsTheStaleMarkersOfItsFirstStep`, `TestRestoredGroupKeepsThePointsBeforeItsLastEdit`.
- **Cost:** Late samples do not correct the points before such an edit, nor replace those markers.
