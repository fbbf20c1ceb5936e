# Equal deltas of one OTLP export count once

Open; no fix was tried.

- **Found by:** a model's independent test, with the OpenTelemetry Collector 0.165.0.
- **How it shows:** Three StatsD clients each count 20 orders through the Collector's `statsd` receiver. The sum is 20, with status 200. With unequal counts, all but one client's get `sample-conflict`. The `count` connector probably does the same.
- **Cause:** The receiver aggregates for each source address, and exports points with equal resource, attributes, start and end. `describeDelta` in `ingest/otlp/identity.go` and `Place` in `partition/delta/table.go` take an equal identity for a resend. Equal points within one request are no resend.
- **Idea:** Add the point's ordinal among the equal ones of its request to its identity. A retry repeats the request, and so the ordinals.
- **Test:** `TestEqualDeltasOfOneExportCountOnce`, an expected failure.
