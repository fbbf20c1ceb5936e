# A histogram with an empty span failed unrelated alerts

**Found by** a model's independent test, nodes/05.

**Symptom.** After one valid histogram with a span of length 0, `rate`, `sum` and `+` over it failed. So did the queries and rules that were evaluated together with them.

**Cause.** Prometheus's `addBuckets` panics on such a span. A panic fails all of the operator's concurrent calls.

**Fix.** Reads remove empty spans, which covers stored samples too. The first version removed empty buckets with them, so equal histograms differed in `changes` and `==` (changes/08). Another panic in Prometheus's function for one series now fails only the queries that read it.

**Test.** `TestHistogramWithAnEmptySpanIsEvaluated`, `TestEmptySpanDoesNotChangeAHistogram`.

**Cost.** One pass over the spans of each histogram that is read; not measured.
