# A replica of a pair read nothing remotely

**Found by** a model's independent test.

**Symptom.** A Prometheus with the external label `prometheus_replica` and the documented `remote_read` got no series and no warning. A matcher with U+FFFD got 400.

**Cause.** Prometheus adds an equality for each external label, and writes drop that one. The matchers were printed with a quoting that keeps U+FFFD, which PromQL's lexer refuses.

**Fix.** An equality on a replica label also matches the series without it. It is not dropped, since a rule can record that label. Matchers are printed in ASCII.

**Test.** `TestRemoteReadFindsTheSeriesThatItsClientHasWritten`.

**Cost.** None.
