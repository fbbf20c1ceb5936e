# Sums of merged histograms exceeded the memory limit

- **Found by** a model's independent test. Release 518354f has this bug.
- **How it showed:** Requests with 400 delta histograms of 500 buckets in disjoint ranges, which `extra_label` merged, took 319 to 463 of 256 MiB.
- **Cause:** A node limits the buckets of each histogram, but a partition added them up to 200,000.
- **Fix:** From cluster version 8, a sum that would exceed 4,096 buckets leaves the rest to another. The bound is a constant, since all replicas must agree.
- **Test:** `TestSumsOfMergedHistogramsHaveBoundedBuckets`. The case that showed it takes 189 MiB.
