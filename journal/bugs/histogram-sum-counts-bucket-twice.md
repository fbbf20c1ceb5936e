# A sum of native histograms counted a bucket twice

**Found by** a model's independent test, senders/10 and nodes/03.

**Symptom.** `sum` over histograms that differ in both schema and zero threshold had a count of 11, and buckets that totalled 21.

**Cause.** Such sums came from Prometheus's library. It moves the finer term's small buckets into the zero bucket, and then adds them again at the coarser schema.

**Fix.** `sum` and `avg` first give each term the common zero threshold at its own schema, and then use the exact sum. `sum_over_time` and `avg_over_time` do the same for each window whose samples differ in their zero threshold. Aligning a whole series first would make a step depend on the query's range.

**Still open.** `+`, `-` and `rate` give Prometheus's result, with this fault, which its version 3.17 still has. The contract promises that result for them, so a fix belongs in the library. It has no single place here: Prometheus's engine (`internal/query/fallback.go`) and `visitHistogramRates` both call the library's functions directly, and must give the same bytes. The expected failure is `TestAdditionOfHistogramsCountsABucketTwice`.

**Test.** `TestSumOfHistogramsWithOtherSchemasAndZeroThresholdsCountsEachObservationOnce`, and its counterpart `TestWindowOfHistograms…`.

**Cost.** A copy of each term with a smaller threshold; not measured.
