# A sender without free file descriptors discarded its intact replica

**Found by** a model's independent test, faults/05.

**Symptom.** Two senders in turn hit their descriptor limit during a snapshot. Each took its files for corrupt, and the partition had no copy until a restart.

**Cause.** Any error of reading a file counted as a failed checksum.

**Fix.** Only wrong contents, a missing file or an I/O error start a repair, here as in the scrub and in reads of the log. A replica under repair now also keeps its log, so a restart can still undo a repair that no peer completes.

**Test.** `TestSenderOutOfDescriptorsKeepsItsReplica`, `TestReplicasThatAwaitEachOthersRepairKeepTheirLogs`.

**Cost.** The log grows during a repair, up to the 8 GiB at which the node refuses writes.
