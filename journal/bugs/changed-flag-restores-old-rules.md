# A changed flag restored a node's old rule files

- **Found by:** a model's independent test, connectors/04; the lost Alertmanagers were a suspicion of the same test.
- **Showed:** A restart with another `--alertmanager-url` undid a reload on another node. A reload on a node without that flag removed the Alertmanagers of all such nodes.
- **Cause:** One digest covered files and flags, and every load replaced both.
- **Fix:** A node also keeps the digest of its files; if only flags differ, it publishes them with the cluster's rules. Only the node that supplied the Alertmanagers, or one with others, removes them.
- **Test:** `TestRestartWithOtherFlagsKeepsTheRulesOfAReload`, `TestOnlyItsSourceRemovesTheLastAlertmanager`.
- **Cost:** A file, `rule-files-digest`, in the data directory, and a field in the rule set.
