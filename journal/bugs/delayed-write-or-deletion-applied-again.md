# A delayed copy of a write or a deletion was applied again

- **Found by:** a model's independent tests, keeping/03, keeping/13, record/01 and record/14.
- **Showed as:** after a cut link healed, a deletion that had returned 204 erased later writes, or deleted samples returned.
- **Cause:** a node resends a request through a relay, and the link later delivers the first copy. Writes and deletions are idempotent, but do not commute.
- **Fix:** each partition counts its deletions. A write or a deletion states the count that its sender knew, and has no effect in the log if it missed one. Only a sender that still waits learns the new count and resends. Deletions that match no series do not outdate writes, so a loop of them cannot starve a sender.
- **Other requests to partitions:** barriers are numbered, metadata is a set, and alert state is versioned, so their copies change nothing.
- **Tests:** `TestDelayedCopiesOfPeerRequestsChangeNothing` (seeded), `TestConditionsAreCheckedInLogOrderAndSurviveACheckpoint`.
- **Cost:** 3 bytes and one copy per command; one more round trip per node and partition after a deletion, and after a restart. Not measured. It needs cluster version 2.

## A deletion that had got 503

- **Found by:** a model's independent test. The links of the calling node stalled with the deletion in them. It got 503, another node acknowledged 30 samples, and the links recovered.
- **Showed as:** some of those samples were gone; 24 were left in the first run.
- **Cause:** the count outdates a command only once another deletion has been applied.
- **Fix:** from cluster version 6 a deletion is committed to the metadata first, and any change of the catalog outdates that proposal, such as its node becoming unreachable. Once it is committed, any node begins it within an epoch. A command that is late all the same selects at the [savepoints](../deletion-savepoints.md) of its call.
- **Test:** `TestPartitionThatWasCutOffFromACallKeepsTheNewerSamples`, `TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt`.
