# `histogram_count(rate(...))` differed over recorded gauge histograms

- **Found by:** a model's independent test, once: over a recorded `rate` of native histograms it gave 0.0181, and Prometheus 0.0133.
- **Cause:** Under `histogram_count`, Prometheus reads a selector without its buckets, so it finds the resets of a gauge histogram by the count alone. A recorded name is expanded to a subquery, which keeps the buckets, and a bucket that falls is a reset there. The answer thus also changed once the points were read raw.
- **Fix:** `rate`, `increase` and `irate` under `histogram_count`, `histogram_sum` or `histogram_avg` gather the raw points of a recorded name. Whether those are gauges is not known when the query is expanded.
- **Not a bug:** The same tester saw other labels for `absent(h{svc!="db",svc="api"})`. panedb gives those of Prometheus's function for that order of matchers. That Prometheus's storage reorders them first is the tester's guess.
- **Test:** `TestCountOfARateOverRecordedGaugeHistogramsEqualsThatOverSamples`.
- **Cost:** Such queries are slower, also over counters. Not measured.

## The rule's own selectors

- **Found by:** a model's independent test of that fix. With `r` = `rate(gauge_histogram[1m])`, `r` had a count of 0.444, and `histogram_count(r)` was 0.156.
- **Cause:** The expansion put the rule's selectors under `histogram_count`, which removed their buckets. The converse held too: a subquery around the rule `histogram_count(rate(x[1m]))` gave its selector the buckets.
- **Fix:** Under those functions a name always expands to a subquery, which keeps the buckets. A rule that computes under one of them is not expanded where it would get a subquery.
- **Test:** `TestQueryOfARecordedNameKeepsHowItsRuleReadsBuckets`.
- **Cost:** Windows and off-grid steps over such a rule gather its points. Not measured.
