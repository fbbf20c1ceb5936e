# The alert of a split rule flaps in Alertmanager

- **Found by:** a model's independent test, collectors/07.
- **Showed:** A reload split a rule into two with the same name and labels. An alert that kept firing was inactive in Alertmanager for part of every minute.
- **Cause:** The first rule inherits the alert, ends it, and resends the end for 15 minutes. The second resends its start at another phase. `removeReplacedEnds` suppresses such ends only for removed rules.
- **Rejected:** Extending that function to current rules was rejected on paper: they can run on different nodes, each would suppress the other's ends, and the first end would still need an order against the start.
- **Fix:** From cluster version 3 on, rules with equal name and labels run on one node. An end is replaced by the alert of another rule that Alertmanager has as firing, so the first end needs no order against the start. Of two ends, the later is resent.
- **Test:** `TestEndResolvesNoEqualAlertOfAnotherRule`. With Alertmanager 0.25, the alerts of the original reproduction were inactive for 0 of 240 alert-seconds.
- **Cost:** Such rules are not spread over nodes, and those over different metrics may repeat the scans of another node.
