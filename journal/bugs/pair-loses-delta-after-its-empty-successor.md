# A pair lost a delta that arrived after its empty successor

- **Found by:** a model's independent test, deltas/04.
- **Showed as:** two collectors forwarded an empty delta, and then the delta that ends at the same time. The second was acknowledged and not saved.
- **Cause:** it is stored 1 ms later, so it seemed to overlap the empty one, and the collectors counted as independent.
- **Fix:** the check for an overlap subtracts that millisecond, if the empty delta is among the newest 8 of its series.
- **Test:** `TestDeltaAfterItsEmptySuccessorIsSaved`.
- **Cost:** one more search of those 8 records. Speed is not measured.
