# An import conflicted with the native histograms that remote write had sent

**Found by** a model's independent test, tools/04.

**Symptom.** The documented move from Prometheus exited with `sample-conflict` for equal samples.

**Cause.** Prometheus's chunks pad earlier samples with empty buckets, and the store compared the encoded bytes.

**Fix.** If the bytes differ, it compares the histograms without empty buckets and a counter's reset hint. Compacting only the import would miss senders whose own layout has empty buckets. The outcome changes only the reply, so it needs no cluster version.

**Test.** `TestHistogramWithEmptyBucketsOrAnotherHintIsADuplicate`.

**Cost.** Two decodings for each conflict of histograms.
