# `_sum` outlived an OTLP histogram that had ended

**Found by** a model's independent test, reports/38.

**Symptom.** After NO_RECORDED_VALUE, `_sum` stayed for five minutes.

**Cause.** The translator writes a stale marker only for a sum or bucket that the point has.

**Fix.** Such a point is given a sum and a count for each bound. Buckets whose bounds it omits cannot be named, and end with the lookback.

**Test.** `TestHistogramWithNoRecordedValueEndsAllItsSeries`.

**Cost.** None.
