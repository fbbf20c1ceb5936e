# A restarted node acted on outdated rules

**Found by** a model's independent tests, voters/01, voters/04 and voters/05.

**Symptom.** A deletion changed the recorded points that read the deleted series, and kept those of a selected recorded series. `/api/v1/alerts` was empty while an alert fired. A reload without rule files removed all rules.

**Cause.** A node outside the metadata group restarts with the documents of its identity file. These three calls read that rule set before they had the current one.

**Fix.** A deletion, and a reload with a pattern that matches no file, first wait for the current documents. The lists wait up to 5 s for the first documents since the start, and then give 503. They need no coordinator after that, so that they can report an outage; a node that is cut off lists the rules that it last received.

**Test.** `TestDeletionThroughARestartedNodeKeepsRecordedPoints`, `TestRestartedNodeListsNoAlertsWithoutCurrentRules`, `TestReloadOfARestartedNodeKeepsTheRulesOfAMissingDirectory`.

**Cost.** A node that starts without a coordinator lists no rules. The deletion shares the wait of removed-node-deletes-and-refuses.md.
