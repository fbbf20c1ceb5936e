# An alert rule was evaluated over no samples

- **Found by:** a model's independent test.
- **How it showed:** Two rules over large aggregates had an interval above `--epoch-retention`. After late samples, `sum(workers) > 100` ended and `absent(sum(workers))` started, although the sum never changed.
- **Cause:** A node computes the steps of all requests of a batch in the call for the newest previous epoch, and skips that call if the epoch has expired. One caller knew that, and repeated its plain reads. It did not repeat the first fill of a rule's cells in the same batch, whose missing table became an empty one, or one that lacked some partitions.
- **Fix:** `fanout.Service.Evaluate` itself repeats every request without a previous epoch, so no caller can get such a table. The other users of `MinListedEpoch` discard the results of the requests that had one.
- **Rejected:** Computing the steps on the replica anyway. The nodes of earlier releases would still skip them, so the requester needs the repetition in any case.
- **Test:** `TestFirstFillHasAllPartitionsBesideARequestFromAnExpiredEpoch`. Without the fix it got no rows, or a sum of 63 in place of 84.
- **Cost:** None beyond a second fan-out for such a fill.
