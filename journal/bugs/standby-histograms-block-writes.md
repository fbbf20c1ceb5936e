# A standby's held histograms filled the node for good

**Found by** a model's independent test.

**Symptom.** A pair scraped 24,000 native histograms of 1,000 buckets, 50 s apart, into a node of 256 MiB. When the elected replica stopped, every write and query got 503 `memory-in-use`.

**Cause.** An election holds the standby's newest value, with no limit. A later write or a timeout releases it. The full budget refused the write, and the refusals stopped the timeout.

**Fix.** From cluster version 6 a partition holds at most 256 KiB of histograms. Beyond that the series is handed over: the standby's value is saved at once, and the elected sender's next one is dropped instead. The bound is a constant because it decides which samples are saved, and replicas can have different memory limits.

**Test.** `TestHeldHistogramsHaveABound`.

**Cost.** Beyond the bound a series changes its sender while both are alive, which makes one gap between three quarters of an interval and two intervals.
