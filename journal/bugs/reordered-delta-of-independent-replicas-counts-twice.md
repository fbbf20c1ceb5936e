# A reordered delta of independent replicas counted twice

- **Found by:** a model's independent test, copies/02. Its script is lost; the tests below follow its description.
- **Showed as:** two replicas computed their own OTLP deltas and shared some timestamps. A delta with another timestamp arrived out of order, and was saved beside the other replica's.
- **Cause:** one shared timestamp marks the senders as forwarders. Since commit 3961dd0, their reordered deltas were elected only within 20 ms of a saved one.
- **Fix:** forwarders send equal deltas. Once two senders have had intervals of 20 ms or more with one end and different starts, the series counts as overlapping, and the earlier distance of 3/4 of an interval applies.
- **Failed attempts:** clearing `isForwarded` at such a delta lasts only until the next shared timestamp. Undoing the 20 ms for all senders loses a forwarded delta (deltas/03), which is worse.
- **Still open:** replicas whose shared timestamps all have equal starts, or none, deliver what forwarders do (`TestReorderedDeltaOfAnIndependentReplicaCountsTwice`).
- **Tests:** `TestReorderedDeltaOfIndependentSendersWithSharedTimestampsIsElected`, `TestReversedBacklogOfAnIndependentSenderWithOneSharedTimestampIsElected`.
- **Cost:** a byte for each election in checkpoints, and a search of up to 8 records for each delta. Forwarders of two overlapping deltas with one end can then lose a reordered delta that is within 3/4 of an interval of another.
