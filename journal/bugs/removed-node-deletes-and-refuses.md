# A removed node refused a deletion that it had carried out

**Found by** a model's independent test, quorum/02.

**Symptom.** `delete_series` on a drained and removed node got 400 `node-removed`, and the samples were gone.

**Cause.** The node still reaches the partitions. Only the wait for the confirming epoch, after the deletion, checked its membership.

**Fix.** The call first waits for an epoch, which fails on a removed node and without a coordinator. If the second wait fails, the reply is a 503 that says that the samples are deleted.

**Test.** `TestDeletionThatARemovedNodeRefusesDeletesNothing`. No test covers a removal between the two waits.

**Cost.** One more epoch for each deletion; not measured.
