# A node that restarted without its flags restarted all alerts twice

- **Found by:** a developer's reading, which a unit test confirmed.
- **How it showed:** In a cluster without rule files, one node publishes its `--external-label` and `--alertmanager-url`. If it restarted without them, the cluster had none until the turn of another node with the same flags. Every firing alert ends and starts at each change of the labels.
- **Cause:** The node removed the value together with its claim to it.
- **Fix:** It gives up only the claim. Any node removes a value that has had no source for a minute.
- **Test:** `TestNodesShareTheirAlertmanagersAndExternalLabelsWithoutRuleFiles`.
- **Cost:** The removal of the flag from the last node takes effect a minute later.
