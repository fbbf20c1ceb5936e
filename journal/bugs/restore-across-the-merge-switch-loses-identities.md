# A restore across the merge switch loses the identities of deltas

- **Found by** a model's independent test, from reading. No release has this bug.
- **How it showed:** A backup of release 4df59eb is restored into a cluster that was founded at version 7, and has samples already. After that, a delta of a pair's other replica was saved beside the restored ones whose intervals it overlaps.
- **Cause:** Version 7 adds the value to the identity of a delta that has lost a label, or is of a scope with several writers. [To double none of those](fixes-of-merged-streams-break-ordinary-use.md), the restore removed the records of all deltas between the two merge switches. A record also has the sender and the interval.
- **Fix, for pairs:** A record with a sender and no origin has lost no label. It is restored, unless its scope has several writers.
- **Tests:** `TestRestoreAcrossTheMergeSwitchKeepsTheIntervalsOfAPair`, `TestRestoreAcrossTheMergeSwitchDoublesNoChangedDeltaOfAPair`.

**Still open.** Any other record does not show whether its delta has lost a label, so it is still removed. This affects only deltas of the lateness window, and no restore into an empty cluster.

- A live delta with the series, the millisecond and the value of another, restored one is acknowledged and lost (`TestEqualDeltaAfterARestoreAcrossTheMergeSwitchIsLost`). Release 4df59eb had its identity. A sum with the value of a restored sum is lost likewise. With another value, the later of the two gets `sample-conflict`, and a restore then exits with `restore-samples-refused`.
- Merged deltas that the backup has one by one, and the cluster as a sum, count twice (`TestRegroupedResendBeforeARestoreAcrossTheMergeSwitchDoubles`).

Keeping all records doubles every resend of a merged or StatsD delta instead. A full fix, not tried, needs a new format: a write would carry both identities of a changed delta, and a partition would look for the former one among the restored records.
