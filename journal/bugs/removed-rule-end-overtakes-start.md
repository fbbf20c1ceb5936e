# The end of a replaced rule overtakes the start of the new one (open)

- **Found by:** a tester of the fixes, alerting/02.
- **Showed:** After a reload changed a firing rule's group and threshold while Alertmanager answered 503, 37 of 40 alerts got the new start and then the old end. They are resolved until the next resend, up to a minute later. f86673b kept the order.
- **Cause:** Order is kept within one rule's outbox, and `lane.sendChanges` rotates the rules after a failure.
- **Fix:** None tried. It needs an order across outboxes, which can be on different nodes. The outboxes stay, because without them a restart loses notifications.
- **Test:** `test/known/scripts/alerting/02-removed-rule-end-overtakes-start.py`, an expected failure.
