# Inconsistent native histograms were saved

**Found by** a model's independent test, clients/08 and limits/01.

**Symptom.** A count of 3 with buckets of 100 got 204. So did a `zero_threshold` of NaN, on which queries then looped.

**Cause.** Integer histograms were validated after their conversion to floats, which skips the count. Prometheus's validation ignores the threshold.

**Fix.** Integer histograms are validated first. A threshold that is NaN or negative gets `invalid-histogram`.

**Test.** `TestInconsistentHistogramsAreRefused`.

**Cost.** Not measured: one more pass over the buckets.
