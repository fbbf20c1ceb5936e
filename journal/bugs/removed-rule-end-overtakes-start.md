# The end of a replaced rule overtook the start of the new one

- **Found by:** a model's independent test, alerting/02 and steps/04.
- **Showed:** After a reload changed a firing rule's group and threshold while Alertmanager answered 503, 37 of 40 alerts got the new start and then the old end. They were resolved until the next resend, up to a minute later. f86673b kept the order.
- **Cause:** Order was kept within one rule's outbox, and `lane.sendChanges` rotates the rules after a failure.
- **Fix:** A removed rule runs on the node of its likeliest replacement, and each lane sends its changes before that rule's. Taking the newest rule failed for several of one name; the same metric now decides first, and file order last. An end is not sent if that rule's equal alert is already firing in Alertmanager. Reading the removed rule's progress from another node was rejected, because that node's failure would hold the new pages. Not covered: further rules of that name and labels on other nodes, whose alerts a resend corrects within a minute.
- **Test:** `TestEndOfAReplacedRulePrecedesTheNewStart`, `TestReplacedRuleRunsWithItsReplacement`, `TestEachOfSeveralReplacedRulesRunsWithItsOwnReplacement`, `TestRemovalOfADuplicateRuleEndsNoAlertOfTheOther`.
- **Cost:** The new rule's starts wait for the old ends, at each Alertmanager separately. The removed rule can move once.
