# Removing, adding and removing a rule lost a queued end

- **Found by:** a model's independent test, alerting/05.
- **Showed:** The alert stayed in Alertmanager until its validity ended.
- **Cause:** The added rule took over the undelivered ends, and its removal within one pane dropped it from the rule set, as it had no step.
- **Fix:** A removed alert rule stays in the set even without a step.
- **Test:** `TestRepeatedReloadsKeepAQueuedEnd`.
- **Cost:** Its definition stays in the rule document for a day.
