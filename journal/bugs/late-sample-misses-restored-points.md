# Late samples do not correct restored recorded points

- **Found by:** a model's independent test, restores/02. Release f86673b has it too.
- **Showed:** After a restore into an empty cluster, a late sample raised `sum(load)` to 11, and the recorded sum stayed 1.
- **Cause:** The backup has the points that its source still computed. The target stores them, and starts its rules at the backup's watermark.
- **Failed attempt:** Starting the rules a lateness window earlier corrects the sum, but replaces the backup's points by those of the target's expression: `TestRestoreEvaluatesNoRuleOverItsHistory` fails. A backup does not say which rules, reloads and deletions gave its points. With that in the manifest, the target would still store these steps without their inputs if senders start during the restore.
- **Test:** `TestLateSampleMissesRestoredRecordedPoints`, an expected failure.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestLateSampleCorrectsRestoredRecordedPoints`.
