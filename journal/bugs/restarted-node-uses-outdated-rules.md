# A restarted node acted on outdated rules

**Found by** a model's independent tests, voters/01, voters/04 and voters/05.

**Symptom.** A deletion changed the recorded points that read the deleted series, and kept those of a selected recorded series. `/api/v1/alerts` was empty while an alert fired. A reload without rule files removed all rules.

**Cause.** A node outside the metadata group restarts with the documents of its identity file. These three calls read that rule set before they had the current one.

**Fix.** A deletion, and a reload with a pattern that matches no file, first wait for the current documents. The lists first waited only for the first documents since the start, so a node that was paused during a reload still omitted an alert (a model's independent test, scopes/07). They now read the newest epoch, for up to 3 s. If that fails, the alerts get 503. The list of rules then has those that the node last received, so that it can report an outage.

**Test.** `TestDeletionThroughARestartedNodeKeepsRecordedPoints`, `TestRestartedNodeListsNoAlertsWithoutCurrentRules`, `TestNodeThatMissedAReloadListsNoOutdatedAlerts`, `TestReloadOfARestartedNodeKeepsTheRulesOfAMissingDirectory`.

**Cost.** Without a coordinator no node lists alerts, one that has just started lists no rules, and the others take 3 s longer. The deletion shares the wait of removed-node-deletes-and-refuses.md.
