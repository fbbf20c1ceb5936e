# A restore across the merge switch lost the identities of deltas

- **Found by** a model's independent test, from reading. Release 518354f has this bug.
- **How it showed:** A backup of release 4df59eb is restored into a cluster that was founded later, and has samples already. A live delta with the series, the millisecond and the value of another, restored one was acknowledged and lost. Merged deltas that the backup had one by one, and the cluster as a sum, counted twice. Before that release, a delta of a pair's other replica was also saved beside restored ones whose intervals it overlaps.
- **Cause:** Version 7 adds the value to the identity of a delta that has lost a label, or is of a scope with several writers. [To double none of those](fixes-of-merged-streams-break-ordinary-use.md), the restore removed the records of all deltas between the two merge switches.
- **Fix:** From cluster version 8, the record of such a delta keeps its former identity too, in the field that only pairs had used. The restored records stay, marked as former ones, and `former_deltas.go` compares the two in either order of arrival. It also computes the identity that 4df59eb gave a sum. A record of a pair stays if it has no origin, since it has then lost no label.
- **Where it cannot know:** The record of a former sum does not show that it is one. So a delta of exactly its interval that matches no former identity gets `sample-conflict`; saving it could double a part of that sum.
- **The other direction** is a newer backup in an upgraded cluster before its switch. Its restore removed no record, since the backup has no switch, so each changed delta that both had counted twice. The records of a series with changed deltas are now removed, and those of any other stay.
- **Tests:** `TestEqualDeltaBesideARestoreAcrossTheMergeSwitchAddsUp`, `TestDeltasOfBothSidesOfARestoreAcrossTheMergeSwitchCountOnce`, `TestPartOfARestoredSumFromBeforeTheMergeSwitchConflicts`, `TestRestoreIntoAClusterBeforeItsMergeSwitchDoublesNoDelta`, `TestRestoreAcrossTheMergeSwitchKeepsTheIntervalsOfAPair`, `TestRestoreAcrossTheMergeSwitchDoublesNoChangedDeltaOfAPair`.

**Still open.** Changed deltas are still compared by time and value if they are a pair's (`TestEqualMergedDeltaOfAPairAfterARestoreAcrossTheMergeSwitchIsLost`), precede the identity switch of their backup, or meet the other direction. From reading: a changed delta that the target saved at version 7 has no former identity, so a restore in the lateness window after its upgrade to version 8 can double it.
