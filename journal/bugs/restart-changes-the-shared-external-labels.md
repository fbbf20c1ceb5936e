# A restart changed the shared external labels

- **Found by:** a model's independent test of [the shared flags](added-node-notifies-nobody.md), before their release.
- **How it showed:** Each node had its own `--external-label replica=N`, and the rules came from the ruler API. Whenever the source of the labels restarted, every firing alert ended and paged again.
- **Cause:** A node with another value replaced a dead source. That is right for Alertmanagers, where a change costs nothing.
- **Fix:** Another node replaces the labels only once their source has left the cluster.
- **Test:** `TestNodesShareTheirAlertmanagersAndExternalLabelsWithoutRuleFiles`.
