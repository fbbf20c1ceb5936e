# `changes` counted native histograms that differ only in empty buckets

- **Found by:** a model's independent test.
- **Showed as:** Eight histograms with equal counts, of which every second lists one more bucket with the count 0, gave 7 changes. A Prometheus with the same writes gave 0. `h == h offset 15s` differed too.
- **Cause:** Prometheus's `Equals` compares layouts. Its storage gives the samples of a chunk one layout, so its functions rarely see two. The store keeps each sample as it was sent.
- **Fix:** `changes`, `==` and `!=` get operands without empty buckets. A first version compacted every raw histogram. It passed the tests, but copied the dense histograms of OTLP for every function, outside the query's memory, and would have changed exports.
- **Test:** `TestEmptyBucketDoesNotChangeAHistogram`.
- **Cost:** Those three copy each histogram that has an empty bucket, within the query's memory. Prometheus still counts such a change at the border of two chunks; panedb never does.
