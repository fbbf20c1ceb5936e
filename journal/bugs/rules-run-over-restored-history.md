# Rules ran over the history that started a cluster

- **Found by:** a model's independent test, keeping/04 and reports/39.
- **Showed:** A restore into an empty cluster with rules added points of today's expressions to the restored ones. An import sent alerts for an hour-old condition.
- **Cause:** Rules that were loaded before the first watermark started at the first samples.
- **Fix:** Before the first imported page, a node publishes start times that bind all present and later rules: the backup's watermark or the import's newest sample for recording rules, the clock for alert rules. A restore skips the rules' progress markers.
- **Test:** `TestRulesSkipTheHistoryThatStartsACluster`, `TestRestoreEvaluatesNoRuleOverItsHistory`.
- **Cost:** A document, `rules-start`, from cluster version 2 on. A restored cluster's alerts start anew.
