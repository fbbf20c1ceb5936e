# An import after a restore removes the recorded points since the backup

- **Found by:** a model's independent test, restores/01.
- **Showed:** Within about 15 minutes of a restore, an import of any sample newer than the backup removed the recorded points between the backup and that sample.
- **Cause:** A later import moves the start of the recording rules past its samples, which is meant for the second part of a history. It also moves the start that a restore has set. A [first import](second-import-removes-points-of-a-backlog.md) has the same bug.
- **Failed attempt:** `rules-start` said that a restore had set the start, and nothing moved it. A model's independent tests showed that the rules then ran over history that had its own recorded points: an imported gap (resumes/03), or a newer backup (resumes/05). Sums doubled for good, which is worse than missing points, so it was undone.
- **Test:** `TestImportAfterARestoreRemovesTheNewestRecordedPoints`, an expected failure. `TestRulesSkipAnImportThatFollowsARestore` fails with the attempt.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestImportKeepsTheRecordedPointsOfASendersBacklog`.
