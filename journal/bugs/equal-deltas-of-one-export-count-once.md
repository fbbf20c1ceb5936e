# Equal deltas of one OTLP export counted once

- **Found by:** a model's independent test, with the OpenTelemetry Collector 0.165.0.
- **How it showed:** Three StatsD clients each count 20 orders through the Collector's `statsd` receiver. The sum was 20, with status 200. With unequal counts, all but one client's got `sample-conflict`.
- **Cause:** The receiver aggregates for each source address, and exports points with equal resource, attributes, start and end. An equal identity was taken for a resend.
- **Fix:** `distinguishDelta` adds a point's ordinal among those with equal identities and values to its identity. Any regrouping of a resend gives ordinals that the original had, so none counts twice.
- **Which points are equal:** Counting within the whole request was rejected: a `batch` processor can put a retry beside its original. It keeps their `Metric` messages apart, so ordinals count within one message. That also covers a processor that deletes an attribute. The `statsd` receiver gives each client a message of its own, so for its scope, and those of the `count` and `sum` connectors, they count within the request. Their values are a part of the identity too, which saves unequal deltas in different requests.
- **Also rejected:** a hash of the client's whole export in the identity. It would tell more clients apart, but a gateway that splits a retry differently would double it.
- **No fix is possible** for two clients with equal values in different requests, as without a `batch` processor: the second request has the bytes of a retry. The receiver's `ignore_host` avoids that. In the other direction, a gateway that batches a `statsd` agent's retry with its original now doubles it; the bytes equal those of two clients.
- **Test:** `TestDeltasOfStatsDClientsAddUp`, `TestUnequalDeltasOfStatsDClientsAddUpAcrossRequests`, `TestEqualDeltasOfOneMetricAddUpButABatchedRetryDoesNot`, `TestPairCountsTheDeltasOfEachStatsDClientOnce`.
- **Cost:** One map entry for each delta of a request. An upgraded cluster changes at its [merge switch](sums-of-merged-deltas-have-no-identity.md#the-upgrade) (`TestUpgradeKeepsTheIdentityOfAResentStatsDDelta`).
