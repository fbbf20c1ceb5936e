# A sum of native histograms counted a bucket twice

**Found by** a model's independent test, senders/10.

**Symptom.** `sum` over histograms that differ in both schema and zero threshold had a count of 11, and buckets that totalled 21.

**Cause.** Such sums came from Prometheus's library. It moves the finer term's small buckets into the zero bucket, and then adds them again at the coarser schema.

**Fix.** `sum` and `avg` first give each term the common zero threshold at its own schema, and then use the exact sum.

**Still open** (a model's independent test, nodes/03). `+`, `-`, `rate`, `sum_over_time` and `avg_over_time` give Prometheus's result, with this fault. Aligning a series' samples before the library sees them would make a step depend on the query's range. It needs those functions in panedb, or a fix of the library. The expected failure is `test/known/scripts/nodes/03-histogram-sum-over-time-counts-bucket-twice.py`.

**Test.** `TestSumOfHistogramsWithOtherSchemasAndZeroThresholdsCountsEachObservationOnce`.

**Cost.** A copy of each term with a smaller threshold; not measured.
