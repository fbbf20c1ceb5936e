# A forced recovery kept a boundary without its recorded points

- **Found by:** a model's independent test, which saw it twice and did not trace it.
- **Showed as:** one of three nodes is paused while recorded points are stored, and the other two are then lost. After its forced recovery, up to 19 of 24 names lacked 12 to 60% of their points for good, beside complete inputs (3 runs of 3; none without the pause).
- **Cause:** the points and the boundary that calls them stored are in different partitions, and the survivor's replicas had stopped at different epochs: 9 to 24 in one run. Queries and the recorder trusted the boundary. A recorder that had run throughout also trusted the one in its memory.
- **Fix:** the survey of a forced removal collects each partition's last barrier. The epochs from the lowest to the highest go into the document `lost-epochs`. A boundary's value is an epoch that holds its points, so one in that range counts as unwritten, and recorders read theirs again. That is the state after a crash between the two writes. Without such a removal nothing changes. Earlier releases ignore the document.
- **Wrong at first:** named tenants looked for the document under their own prefix. The rerun of the tests for a named tenant showed it.
- **Tests:** `TestPointsThatAForcedRecoveryLosesAreStoredAgain`, which fails without either half, and `TestForcedRemovalRecordsTheEpochsThatAPartitionLacks`. On real nodes no point was missing in 3 runs of 3.
- **Cost:** those points are computed again. A deletion of them in the lost epochs is undone, as the command says.
- **Same mistake elsewhere:** with `--replicas=1`, the recovery of one node's damaged log left all 24 names with 600 of 800 points. It records its range too (`TestRecoveryOfADamagedLogRecordsTheLostEpochs`), and then no point was missing in 2 runs of 2. If its metadata group must wait for other nodes, that command now takes 10 s.
- **Left,** from reading: no range is recorded if no coordinator commits it within 10 s of the recovery, or if the survivors run an earlier release.
