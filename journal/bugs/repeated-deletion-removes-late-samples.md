# A deletion that was repeated after a cut-off removed late samples

- **Found by:** a model's reading of the [savepoint design](../deletion-savepoints.md), and then reproduced on three nodes behind proxies.
- **Showed as:** a node that was cut off answered a deletion with 503. The others acknowledged 60 late samples, and the repetition removed them all. The same happened to a partition that took writes while it was cut off from a committed deletion.
- **Cause:** no savepoint follows such a call, so the partition bounded the selection by timestamps. A late sample is within that bound.
- **Fix:** from cluster version 8 on, `selection.ArrivalLog` has the clock at which each sample of at least 7 s was saved or resent. The deletion keeps those that arrived over 10 s after its call; the first reply takes 15 s. The log has at most 8,192 runs, for 20 minutes. Of evicted runs it keeps the oldest timestamp for each 10 s. If that is not enough, the partition spares everything from that timestamp on, and the call gets 422 `deletion-partial` with the `end` of a new call. Equal calls keep getting that error, since a loop that waits for 204 would otherwise start a new deletion.
- **Rejected, without a run:**
  - A savepoint every 10 s while a member is unreachable. A node that is down for 10 minutes would add 60 blocks to each partition.
  - A savepoint when the log overflows. A fleet with a constant delay would always have one, which keeps deleted samples on disk.
  - Only the error. Each cut-off would then need an operator's decision, although most have few late samples.
- **Test:** `TestPartitionThatWasCutOffFromACallKeepsTheLateAndResentSamples`, `TestDeletionIsPartialIfLaterArrivalsAreEvicted`, `TestPartialDeletionNeverGets204AndNamesANewCall`, and the cut-off calls of the random histories.
- **Cost:** one comparison for each sample. Up to 320 KiB of memory for each replica with late samples, and their runs in its checkpoint. Behind a fleet whose samples are always late, a cut-off call usually ends with the error.
- **Left:** such a deletion still spares the samples that were saved before its call with timestamps over 5 s after it, as its documentation says.
