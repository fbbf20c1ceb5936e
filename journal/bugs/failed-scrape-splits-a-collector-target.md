# A failed scrape splits a target of the Collector

Open; no fix was tried.

- **Found by:** a model's independent test, with the OpenTelemetry Collector 0.165.0 and Prometheus 3.16 as the reference.
- **How it shows:** The `prometheus` receiver scrapes a target that exposes `target_info`, and the target fails for 12 s. `up` is then both 0 and 1, the stale markers go to new series, and `up == 0` with `for: 1m` pages after the recovery. A removed target probably loses its stale markers in the same way.
- **Cause:** The receiver takes resource attributes from the scraped `target_info`, so a failed scrape has fewer. `newResource` in `ingest/otlp/resource.go` hashes them into `otel_resource_hash`, although `job` and `instance` identify the target.
- **Workaround:** `?extra_label=otel_resource_hash=` in the exporter's endpoint.
- **Test:** `TestFailedScrapeSplitsATargetOfTheCollector`, an expected failure.
