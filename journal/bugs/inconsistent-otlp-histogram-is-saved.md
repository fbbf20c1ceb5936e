# An inconsistent OTLP histogram was saved

**Found by** a model's independent test.

**Symptom.** A point whose count was not the sum of its buckets, or whose bounds descended, got 200. `le="+Inf"` was 2 while `le="2"` was 10.

**Cause.** Only the lengths of the two lists were checked.

**Fix.** Both decoders call `checkBuckets`, and such a point gets `invalid-histogram`, as an exponential one does.

**Test.** `TestInconsistentHistogramPointIsRefused`.

**Cost.** One pass over the buckets. A sender whose snapshot of a histogram is not atomic loses those points, with a partial success.
