# A move of a rule group sent an end, and the start again

- **Found by:** a model's independent test, in 3 of 36 moves on three nodes.
- **How it showed:** A group was posted under a new name, and the original deleted. Alertmanager got the end of an alert that fired throughout, and 34 ms later its start. A flush between them would resolve the incident and page again.
- **Cause:** The deletion changes the costs of the shards, so both rules can move to another node. Each commits its state there before it sends, and no end is sent while an equal rule has the alert. But a rule that had not committed yet counted as having no alerts.
- **Fix:** An end waits while an equal or replacing rule of its node is loading or committing a state that can have alerts, unless that fails.
- **Test:** `TestEndWaitsForTheStateOfAnEqualRuleThatHasJustMoved`. With 12 groups on three nodes, 72 moves sent 13 ends on release 518354f, and none with the fix.
