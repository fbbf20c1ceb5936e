# A node that joined without flags notified nobody

- **Found by:** a model's independent test.
- **How it showed:** The founders had `--alertmanager-url` and no `--rules`, and the rules came from the ruler API. A node joined with only `--join`, took its share of the rules, and sent their alerts nowhere, with the health `ok`. `--external-label` had no effect in such a cluster either. And once the node that had loaded the rule files was replaced, removing the URL from every node did not stop the notifications.
- **Cause:** Both flags reached other nodes only as part of a load of rule files.
- **Fix:** Each flag has a document, which one node that has the flag keeps equal to its own value. Another takes over if that node leaves or, for Alertmanagers, is dead and differs. The value of a node that has left stays until then, and a source that starts without the flag clears it.
- **Rejected:** Publishing an empty load of rule files: the first node with real files would then count as one with old files, and load nothing. One document for each node: a thousand nodes would write a thousand equal ones, and the removal of the only node with the flag would silence all alerts.
- **Test:** `TestNodesShareTheirAlertmanagersAndExternalLabelsWithoutRuleFiles`.
- **Cost:** Two documents, from cluster version 6 on. In a cluster without rule files, removing `--external-label` node by node can restart the firing alerts more than once.
