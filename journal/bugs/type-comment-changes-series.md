# A `# TYPE` comment changed the labels of later lines

**Found by** a model's independent test.

**Symptom.** The same bucket lines, sent once with and once without `# TYPE latency histogram`, gave both `le="1"` and `le="1.0"`, and a wrong median.

**Cause.** Prometheus's parsers rewrite `le` and `quantile` according to the last type that they have read.

**Fix.** Labels stay as written: after a type, a new parser reads the rest. Always rewriting was rejected, because it changes labels of that name that are no bounds, and the buckets of OTLP histograms that arrive by federation. The change applies only to a cluster that begins at version 6.

**Test.** `TestTypeCommentChangesNoSeries`.

**Cost.** An upgraded cluster keeps the bug, since the change [would rename its buckets](upgrade-renames-text-buckets.md).

**Imports.** Open. A model's independent test found the same rewriting in `panedb import`, so a typed file and the text writes of the same lines give two series. Omitting the types in a cluster that begins at version 8 was built, and undone. Another independent test showed two new splits: from the buckets that a restored backup had imported, and from those of Prometheus 3, which rewrites them when it scrapes. The file does not say which sender continues its series, so either spelling splits one. A file without `# TYPE` keeps its labels. `TestImportAndTextWriteGiveATypedBucketTwoSeries` is an expected failure.
