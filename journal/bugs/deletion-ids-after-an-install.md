# Partitions ignored deletions after a restore by files

- **Found by:** a model's reading of the code, and then reproduced on real nodes.
- **Cause of both forms:** A partition takes a deletion whose ID does not exceed its last for a repetition.

| | A new deletion | A restored deletion |
|---|---|---|
| Trigger | 400 concurrent deletions took the source's IDs past its epoch number, and the target had had more epochs than the source | A sender took one partition before its install, and a client called `delete_series` before the restore had begun its own |
| Showed as | 204, and nothing was deleted | Exit status 0, and the deleted series of that partition stayed for good |
| Why | IDs follow the epoch number, which the restore raised only past the backup's last barrier | The restored deletion keeps the source's ID, and the client's was higher |
| Fix | Each node reports the last ID of the checkpoint that it has staged, and the epochs skip past the greatest | If the cluster has used a later ID, it adds a second deletion with a new one, which the restore confirms in all partitions |
| Test | `TestDeletionAfterAnInstallExceedsTheIDsOfTheSource` | `TestRestoredDeletionAppliesAfterOneOfTheNewCluster` |

- **Rejected:** Refusing deletions during a restore. An interrupted restore would block them, or meet the same conflict once its lease had expired.
- **Cost:** None in format: the reply and the request each have one more optional field.
- **Limit:** The confirmation of the second deletion rewrites, in the installed partitions, the recorded points that the source had stored since the deletion began. Those then count as a client's, and stay.

## After a forced recovery: no bug

A later reading suspected the same after a forced recovery that loses the last ID, since concurrent deletions raise that above the epoch number. Such a recovery skips ten million epoch numbers, and a new ID is at least the epoch number. `TestDeletionAppliesAfterAForcedRecoveryHasLostGreaterIDs` passes on real nodes without any change.
