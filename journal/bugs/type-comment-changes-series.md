# A `# TYPE` comment changed the labels of later lines

**Found by** a model's independent test.

**Symptom.** The same bucket lines, sent once with and once without `# TYPE latency histogram`, gave both `le="1"` and `le="1.0"`, and a wrong median.

**Cause.** Prometheus's parsers rewrite `le` and `quantile` according to the last type that they have read.

**Fix.** Labels stay as written: after a type, a new parser reads the rest. Always rewriting was rejected, because it changes labels of that name that are no bounds, and the buckets of OTLP histograms that arrive by federation. The change applies from cluster version 6, so that old and new nodes do not alternate between two series.

**Test.** `TestTypeCommentChangesNoSeries`.

**Cost.** Buckets that were sent with the comment and an integer bound continue as new series. For 5 minutes after the upgrade a query sees both.
