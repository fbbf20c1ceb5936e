# A sum of native histograms counted a bucket twice

**Found by** a model's independent test, senders/10 and nodes/03.

**Symptom.** `sum` over histograms that differ in both schema and zero threshold had a count of 11, and buckets that totalled 21.

**Cause.** Such sums came from Prometheus's library. It moves the finer term's small buckets into the zero bucket, and then adds them again at the coarser schema.

**Fix.** `sum` and `avg` first give each term the common zero threshold at its own schema, and then use the exact sum. `sum_over_time` and `avg_over_time` do the same for each window whose samples differ in their zero threshold. Aligning a whole series first would make a step depend on the query's range.

**`+`, `-`, rates and interpolation** had the same fault, which Prometheus 3.17 still has. Forking the library was ruled out. Two simpler ideas fail:

- Aligning whole operands before the call makes a point depend on unrelated rows and steps.
- Aligning a window before the call hides counter resets, because a lower threshold or a finer schema is one.

So Prometheus computes each point first. Only if its terms have several schemas and several thresholds is it computed again, over copies that have the result's threshold and state their resets explicitly (`operator/nativehistogram`). A join finds the two terms of a point by running again over row numbers. Raising the threshold at each term's own schema keeps the zero bucket that `sum` gives; lowering the schema first would widen it. `TestHistogramArithmeticCountsEachObservationOnce` checks 13 forms over random layouts, in partitions and over raw samples.

**Test.** `TestSumOfHistogramsWithOtherSchemasAndZeroThresholdsCountsEachObservationOnce`, and its counterpart `TestWindowOfHistograms…`.

**Cost.** A copy of each term with a smaller threshold; not measured.
