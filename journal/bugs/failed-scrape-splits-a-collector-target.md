# A failed scrape split a target of the Collector

- **Found by:** a model's independent test, with the OpenTelemetry Collector 0.165.0 and Prometheus 3.16 as the reference.
- **How it showed:** The `prometheus` receiver scrapes a target that exposes `target_info`, and the target fails for 12 s. `up` was then both 0 and 1, the stale markers went to new series, and `up == 0` with `for: 1m` paged after the recovery. A removed target lost its stale markers in the same way.
- **Cause:** The receiver takes resource attributes from the scraped `target_info`, so a failed scrape has fewer, and another `otel_resource_hash`.
- **No rule on labels can fix it.** Call the receiver's attributes R, and those of two `target_info` T1 and T2. One series for a target needs labels(R + T1) = labels(R) = labels(R + T2), but resources that differ must be different series. Nor do the bytes show whether an attribute is from `target_info` or from a processor, as the name of a cluster is. Omitting the hash for scraped targets would merge two clusters with equal pod addresses, and rename every stored series.
- **Fix:** The two sets of series stay, and each ends the other. After it has saved an `up` or a scraped stale marker, the node asks the partition for the other `up` series of that `job` and `instance`, and compares the labels of their `target_info`. A failure with stale markers ends the one live resource that has all its attributes. The first success ends the failing resources that have only some of its own. The markers are an ordinary write, so no log or file has a new format.
- **Wrong guess:** At first any `up` of 0 was to end the larger resource. But beside a second Collector whose target keeps failing, the two would end each other at every scrape. Only the first failed scrape has stale markers, so it is the only one that may end anything.
- **What stays:** `up` is two series, so `avg_over_time(up[1h])` needs an aggregation. If two live resources differ only in their `target_info`, a failure ends neither. In a pair, a target that fails for only one replica has both series meanwhile.
- **Test:** `TestScrapedTargetHasOneSetOfSeriesAtATime`, also with resends and reordered exports; `TestScrapesOfOneBatchEndEachOther`; `TestFailedScrapeEndsNoOtherSource`.
- **Cost:** From cluster version 7, an OTLP request with `up` makes one more peer call, `ingest.recent-series`, to each of its partitions, with a Raft read. If that fails, the request gets 503 although its samples are saved. No speed was measured.
