# A `# TYPE` comment changed the labels of later lines

**Found by** a model's independent test.

**Symptom.** The same bucket lines, sent once with and once without `# TYPE latency histogram`, gave both `le="1"` and `le="1.0"`, and a wrong median.

**Cause.** Prometheus's parsers rewrite `le` and `quantile` according to the last type that they have read.

**Fix.** Labels stay as written: after a type, a new parser reads the rest. Always rewriting was rejected, because it changes labels of that name that are no bounds, and the buckets of OTLP histograms that arrive by federation. The change applies only to a cluster that begins at version 6.

**Test.** `TestTypeCommentChangesNoSeries`.

**Cost.** An upgraded cluster keeps the bug, since the change [would rename its buckets](upgrade-renames-text-buckets.md).

**Imports.** A model's independent test found the same rewriting in `panedb import`, so a file and the writes of the same text gave two series. The import now omits the types in a cluster that begins at version 8. An earlier one can have imported that file already, and a repetition must not double it. Another independent test showed that the same holds for a new cluster that has restored its backup, so that rewrites them too (`TestImportAfterTheRestoreOfAnEarlierBackupRewritesBuckets`). Test: `TestImportAndTextWriteGiveATypedBucketOneSeries`.
