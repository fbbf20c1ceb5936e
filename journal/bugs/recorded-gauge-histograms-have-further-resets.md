# `histogram_count(rate(...))` differed over recorded gauge histograms

- **Found by:** a model's independent test, once: over a recorded `rate` of native histograms it gave 0.0181, and Prometheus 0.0133.
- **Cause:** Under `histogram_count`, Prometheus reads a selector without its buckets, so it finds the resets of a gauge histogram by the count alone. A recorded name is expanded to a subquery, which keeps the buckets, and a bucket that falls is a reset there. The answer thus also changed once the points were read raw.
- **Fix:** `rate`, `increase` and `irate` under `histogram_count`, `histogram_sum` or `histogram_avg` gather the raw points of a recorded name. Whether those are gauges is not known when the query is expanded.
- **Not a bug:** The same tester saw other labels for `absent(h{svc!="db",svc="api"})`. panedb gives those of Prometheus's function for that order of matchers. That Prometheus's storage reorders them first is the tester's guess.
- **Test:** `TestCountOfARateOverRecordedGaugeHistogramsEqualsThatOverSamples`.
- **Cost:** Such queries are slower, also over counters. Not measured.
