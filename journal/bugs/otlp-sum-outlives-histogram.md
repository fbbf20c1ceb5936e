# `_sum` outlived an OTLP histogram that had ended

**Found by** a model's independent test, reports/38.

**Symptom.** After NO_RECORDED_VALUE, `_sum` stayed for five minutes.

**Cause.** The translator writes a stale marker only for a sum or bucket that the point has.

**Fix.** Such a point is given a sum and a count for each bound. Buckets whose bounds it omits cannot be named, and at first ended only with the lookback. From cluster version 7 the node [asks the partition](failed-scrape-splits-a-collector-target.md) for the live series that differ from the point's `_count` only in their name and `le`, and ends those too; likewise the quantiles of a summary.

**Test.** `TestHistogramWithNoRecordedValueEndsAllItsSeries`, `TestHistogramAndSummaryWithoutBoundsEndAllTheirSeries`.

**Cost.** One peer call and one more write for a request with such points.
