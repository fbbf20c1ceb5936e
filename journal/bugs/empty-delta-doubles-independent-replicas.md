# An empty delta doubled the deltas of independent replicas

- **Found by:** a model's independent test, deltas/05.
- **Showed as:** after one replica had sent a delta with an empty interval, the deltas of both replicas were saved.
- **Cause:** the empty delta is stored 1 ms after its predecessor, and the election took that gap for the export interval.
- **Fix:** in a series whose other deltas have intervals, the gap before an empty one is ignored.
- **Test:** `TestEmptyDeltaDoesNotDoubleIndependentSenders`.
- **Cost:** no format changes. Speed is not measured.
