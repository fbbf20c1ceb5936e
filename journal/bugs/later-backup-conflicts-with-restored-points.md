# The restore of a later backup conflicted with the points of the first

- **Found by:** a model's independent test.
- **How it showed:** A cluster without senders restored a backup, and then a later one of the same source. A late sample had arrived between them. The second restore exited with 1 for `sample-conflict`, and the recorded points lacked that sample.
- **Cause:** Before the rules skip more history, the cluster stores the unstored points of the adopted backup, so that an import does not lose them.
- **Fix:** The cluster remembers the source of that backup. A later backup of it has those points, so they are not stored, unless it omits any.
- **Test:** `TestLaterBackupCorrectsTheRecordedPointsOfARestoredOne`.
- **Cost:** While the second restore is unfinished, those points can be missing.
