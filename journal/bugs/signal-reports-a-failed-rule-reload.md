# SIGHUP reported a failed reload on a node without rule files

- **Found by:** a model's independent test.
- **How it showed:** SIGHUP, sent to reload `--runtime-config`, set `panedb_rule_last_reload_successful` to 0 for good, which the shipped alert pages for.
- **Cause:** The signal reloaded the rule files also on a node that has none, which is an error.
- **Fix:** Such a node loads no rule files at a signal.
- **Test:** `TestSignalToANodeWithoutRuleFilesIsNoFailedReload`.
