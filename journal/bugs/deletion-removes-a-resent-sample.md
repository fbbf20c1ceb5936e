# A pending deletion removed a sample that was acknowledged again

- **Found by:** a model's reading of the code, and then its independent test: a selected sample was sent again while the deletion waited for a rule.
- **Showed as:** 204 for the write, and no sample after the deletion.
- **Cause:** the store found a duplicate and kept only the selected copy.
- **Fix:** the tombstone lists the resent samples, and does not hide them. The output of rules does not count, since an evaluator repeats its writes.
- **Rejected:** a refusal, which a sender's ordinary retry of a batch would meet; and retracting and appending the sample, which freezes a head for each request.
- **Test:** `TestPendingDeletionSparesResentSamples`, `TestResentSampleThatCannotStayIsNotAcknowledged`.
- **Cost:** beyond 16,384 distinct timestamps in a partition, a resend gets 503 until the deletion ends. Series with kept samples are scanned one at a time until compaction. Store manifest 5, from cluster version 6.
