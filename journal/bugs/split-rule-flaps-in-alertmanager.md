# The alert of a split rule flaps in Alertmanager (open)

- **Found by:** a model's independent test, collectors/07.
- **Showed:** A reload split a rule into two with the same name and labels. An alert that kept firing was inactive in Alertmanager for part of every minute.
- **Cause:** The first rule inherits the alert, ends it, and resends the end for 15 minutes. The second resends its start at another phase. `removeReplacedEnds` suppresses such ends only for removed rules.
- **Fix:** None. Extending that function to current rules was rejected on paper: they can run on different nodes, each would suppress the other's ends, and the first end would still need an order against the start.
- **Test:** `collectors/07`, an expected failure.
