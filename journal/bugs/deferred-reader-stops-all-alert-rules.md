# A deferred reader of ALERTS stopped all alert rules of its node

- **Found by:** a model's independent test.
- **How it showed:** Two hosts delivered 2 minutes late, and each had an alert and a rule that counted its `ALERTS`. With no fault, the node stopped evaluating all alert rules of the tenant, opened 20 epochs a second, and showed the rules as `ok`. A kill of all nodes had the same effect, which probably explains 275 missed notifications in one fault check.
- **Cause:** `evaluateDueSteps` holds `stateMutex`, and looped until it had run one batch. A reader with a deferred notification got no batch, because its group, the catch-up group, was running in the background, and that batch needed the mutex to finish. The reader's prerequisites kept answering that its round could complete, and `verification.isAdvancedBy` took that for news although the same answer had been adopted. The stall detector counted each requested epoch as progress.
- **Fix:** Three independent parts.
  - `isAdvancedBy` is false for the replies that the reader already has. A reader that holds such replies is read as soon as its group is free.
  - The loop asks the prerequisites at most once between two batches, so it ends whatever they answer.
  - `getObservedHealth` compares each rule's last step with the log of publications, which another goroutine fills. A step that has been due for 30 s without a reported cause is an error of the rule, and so are notifications that no Alertmanager has accepted for 30 s.
- **Rejected:** Bounding only the loop. Each requested epoch starts the next evaluation, so the node would still open epochs without pause. Not asking for the readers of a busy group: a long catch-up of another rule would then keep them out of every batch.
- **Tests:** `TestDeferredReaderOfABusyGroupStopsNoOtherRule`, which used all 100 epochs that it allows, `TestRuleThatDoesNotAdvanceIsReported` and `TestRuleWhoseChangesReachNoAlertmanagerIsReported`.
- **Cost:** An outage of all Alertmanagers of over a minute, with a change to deliver, now raises `PanedbRuleEvaluationIncomplete`.
