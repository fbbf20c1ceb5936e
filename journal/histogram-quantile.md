# histogram_quantile as a final operator

**Problem.** It is in 12% of public panels, and it runs on every refresh even when its input is maintained. It must give Prometheus's bits, which includes repairing non-monotonic buckets and equating counts that differ by less than 1e-12. So every count is read, not only the few that a binary search would touch.

**Floor.** 50 groups x 12 buckets x 241 steps is 1.16 MB of input: about 0.1 ms at 11 GB/s, plus 12,050 divisions and the labels of 600 rows.

`BenchmarkHistogramQuantile`, one core of a shared EPYC with a load average near 5:

| Option | Time |
|---|---|
| Prometheus's engine, through the per-operator fallback | 35.3 ms |
| Branch-free check on the float bits, one pass per bucket over all steps, in Go | 0.59 to 0.61 ms |
| The same check with the loop over buckets innermost, to keep the state in registers | 0.63 to 0.90 ms; 0.67 to 0.68 ms inlined |
| One pass per bucket with an AVX2 kernel, and a branch-free set-up pass (chosen) | 0.38 to 0.42 ms |

**Wrong guess.** I expected the read-modify-write of the two state arrays to be the cost of the first native version, and transposed the loops. It got slower, and was never committed: the cost was the ten scalar operations per count, which only vectors reduce.

**Design.** A step is regular if its counts are present, finite, non-negative, and each is equal to the previous one or at least 2^16 units in the last place above it, which is safely outside Prometheus's tolerance. Any other step goes to `promql.BucketQuantile`, so the repair logic exists only in the library.

**Left.** Of the 0.39 ms, the kernel is a quarter and grouping the rows by labels is another quarter. Caching the grouping in the plan would remove the latter; it was not tried.
