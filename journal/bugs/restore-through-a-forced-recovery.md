# A restore that ran through a forced recovery exited with 0 without its samples

- **Found by:** a model's reading of the code, after the same bug in imports, and then reproduced on real nodes.
- **How it showed:** One of three nodes was down while the pages were saved, and was then the only survivor of a forced recovery. The command, behind a load balancer, finished and exited with 0. The cluster had no sample.
- **Cause:** Only a second run compared the cluster's history with that of the first.
- **Fix:** The restore compares the cluster's ID, its removed nodes and its recovery generation with those at its start, before and after it ends its leases, and starts again if they differ.
- **Wrong guess:** The import's comparison, by the epoch number, does not work here: a restore by files skips epochs itself.
- **Test:** `TestRestoreStartsAgainAfterAForcedRecovery`.
- **Cost:** Two more epochs for each restore. The removal of any node makes a restore by samples send everything again, since the cluster does not record whether a removal lost data.
