# A node that restarted without its flags restarted all alerts twice

- **Found by:** a developer's reading, which a unit test confirmed.
- **How it showed:** In a cluster without rule files, one node publishes its `--external-label` and `--alertmanager-url`. If it restarted without them, the cluster had none until the turn of another node with the same flags. Every firing alert ends and starts at each change of the labels.
- **Cause:** The node removed the value together with its claim to it.
- **Fix:** It gives up only the claim to the labels. Any node removes them once they have had no source for a minute.
- **A first version** kept the Alertmanagers for that minute too, so one that no node had any more still got new alerts. An earlier independent script showed that. They are removed at once again; a gap in them delays firing alerts until the next resend.
- **Test:** `TestNodesShareTheirAlertmanagersAndExternalLabelsWithoutRuleFiles`, and `TestPublisherRemovesExternalLabelsThatHaveHadNoSourceForAMinute` for the timer.
- **Cost:** The removal of `--external-label` from the last node takes effect a minute later.
