# A rule over a query limit failed every backup

- **Found by:** a model's independent test, operations/02.
- **Showed:** The backup retried `query-step-limit` for 5 minutes and saved nothing, also after the rule was removed. Wildcard queries gave 422.
- **Cause:** Only execution errors counted as a failed step, and any other error ended the backup.
- **Fix:** The step limit fails the rule's step. A name over the memory limit is left out with a warning; it stays an error in queries, since a restricted query can have its points.
- **Test:** `TestRuleOverTheStepLimitFailsNoWildcardQuery`, `TestBackupWarnsOfARuleOverTheMemoryLimit`.
- **Cost:** None.
