# Alert state was inferred at a restart, not saved

- **Found by:** a model's independent test, rules/03, rules/04, rules/08, rules/09, rules/10, rules/11, rules/12, rules/24, rules/28, rules/29, known-rules/01, known-rules/26, known-rules/30, keeping/19, connectors/07 and connectors/10.
- **How it showed:** After a restart or a move of their rule, firing alerts vanished with no end, pending ones fired, labels and timers changed, and ends were no longer resent.
- **Cause:** The state was one float for each alert, in series that limits and deletions apply to. A restore derived the rest from the present `for`, the age of samples and a replay. Notifications were sent before the state was saved, and a refused write counted as saved.
- **Fix:** From cluster version 2, a rule's whole state is records in a table of one partition: alerts, undelivered changes with their cursors, recent ends, deferred producers, and the `ALERTS` samples that are not written yet. A transaction holds the difference, is atomic over several commands, and is conditional on the previous version. Only then are changes sent and samples written. A rule without a table is restored from the old series once; alerts kept their start times and ended through a rolling upgrade from f86673b and a restart from da79500.
  - Rejected: chunks that commit separately, since every record would need its own cursor.
  - Rejected: one cursor for all deferred steps. A restore would run a changed expression over the past of punctual producers. It is used only beyond 512 limits, about 250 lagging producers.
  - Failed attempt: each change carried its labels. With Alertmanager down and 21,000 flapping alerts of 1 kB, nodes of 256 MiB reached 266 MiB. With labels in a record of their own the peak is 206 MiB; f86673b had 201.
  - Rejected: writing `ALERTS` before the commit. A step that is evaluated again over late samples would contradict it.
- **Test:** `TestCrashAtAnyWriteOrSendChangesNothing` crashes the node before or after each commit, write and send of a history with lags, failed steps, limits, a reload and a deletion (`-crash-seeds` runs more). Also `TestAlertTransactionsAreAtomicAndConditional` and the tests in `commit_test.go`. `TestFailover` no longer counts an end as its start.
- **Cost:** One quorum write for each rule and step before notifying, and the table's memory on each replica. `TestFailover -hosts 6000 -alerts 800` showed no added delay: 0.07 s a step against 1.7 s for f86673b, one run each on a machine whose load explains the difference. Ended alerts are now bounded, since every replica holds them (`TestEndedAlertsStayWithinTheBudget`). A backup no longer carries active alerts: a restored rule starts its timers again. Until the last node has upgraded, the old format and most of its faults remain.
