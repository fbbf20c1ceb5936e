# Queued starts and ends were dropped

- **Found by:** a model's independent test, known-rules/11 and known-rules/18; KB13.
- **How it showed:** While Alertmanager was down, one rule's changes evicted another's. Changes also expired after an hour, and adding an Alertmanager discarded those queued for the first.
- **Cause:** Each sender owned a bounded copy of the changes, and whatever left that queue counted as delivered.
- **Fix:** A rule keeps one log of changes, with a cursor for each Alertmanager. When the logs are full, the rules over their share wait and catch up later. Changes are still lost after 24 hours, and [for a failing Alertmanager](failing-alertmanager-misses-changes.md) when the logs are full while another works.
- **Test:** `TestFullQueueHoldsItsRuleAndDropsNothing`, `TestFailingAlertmanagerHoldsNoRuleWhileAnotherWorks`, `TestAddedAlertmanagerDropsNoQueuedChange`.
- **Cost:** While no Alertmanager accepts, a rule with many changes stops, and says so in `lastError`.
