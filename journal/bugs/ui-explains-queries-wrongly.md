# The Query page explained some answers wrongly

**Found by** a model's independent test.

**Symptom.** With two of three nodes down, it advised a shorter range. For `quantile_over_time(0.9, x)` it advised a call with one argument. A subquery over 4,000 series "read the samples of 20,000 series". An instant query with an end in the future showed the watermark's values, and did not say so.

**Cause.** The remedies matched only the start of an error. The count is one of reads, and a series can be read several times.

**Fix.** An error of an unavailable cluster points to the Cluster page, the example of a call is omitted for functions with further arguments, the count says what it counts, and a note names the time of the values.

**Test.** `TestQueryPageExplainsItsAnswerCorrectly` in test/ui.

**Cost.** None.
