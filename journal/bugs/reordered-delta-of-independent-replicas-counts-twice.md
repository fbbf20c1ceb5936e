# A reordered delta of independent replicas counts twice

- **Found by:** a model's independent test, copies/02.
- **Shows as:** two replicas compute their own OTLP deltas and share some timestamps. A delta with another timestamp arrives out of order, and is saved beside the other replica's.
- **Cause:** one shared timestamp marks the senders as forwarders. Since commit 3961dd0, their reordered deltas are elected only within 20 ms of a saved one.
- **Failed attempts:** clearing `isForwarded` at such a delta lasts only until the next shared timestamp. Undoing the 20 ms for all senders loses a forwarded delta (deltas/03). Taking two deltas with one end and different starts as proof of independent replicas made forwarders lose every reordered delta after one such collision (a model's independent test, relabels/04), and was undone (`TestForwardersLoseNoReorderedDeltaAfterACollision`).
- **Fix:** [Identities for the whole lateness window, and a declared mode](../delta-identities.md), replace that from cluster version 3.
- **Test:** `TestEachDeltaOfAPairCountsOnce`.
