# A restore into a cluster with a watermark gets its newest recorded points wrong

Open.

- **Found by:** a model's independent test.
- **Cause:** Only a cluster without a watermark adopts the backup's rules, and continues their unstored steps as the source would. Any other either saves the backup's unstored points for good, or computes them with rules that lack the source's state. Each choice is wrong somewhere. The cases of [a restored group](restored-group-changes-its-newest-points.md) and of [its backlog](backlog-before-a-restore-misses-a-restored-group.md) are fixed. A fix of the rest needs an adoption for each tenant, at any watermark.

| How it shows | Attempt | Expected failure |
|---|---|---|
| A tenant with rule files is restored second. Late samples never correct its last points: 20 points of 1 instead of 2 | Giving the start of its rules the boundaries of the backup, as for one without rules, left all 20 unchanged. Why was not traced | `TestLateSampleMissesThePointsOfATenantThatIsRestoredSecond` |
| A cluster restores its own backup, and gets the provisional points again that late samples have since removed | Omitting the unstored points of an own backup left none of them. It was not kept: such a restore undoes a deletion, and then left 35 of 40 points of a partly deleted recorded series, with exit status 0 | `TestRestoreOfItsOwnBackupGivesAClusterItsDisprovedPointsAgain` |
| A group of a tenant that is restored second is to compute its last steps again, but skips them as history when the watermark jumps by over a day: 72 of 80 points | None | `TestSecondTenantOfADayOldBackupLosesItsNewestPoints` |
| A deletion is pending in the backup, and a sender precedes the restore. The cluster's own rule computes the last steps without the deleted share: 27 of 40 points | None | `TestOwnRuleOfAReplacementDropsTheShareOfARestoredDeletion` |
