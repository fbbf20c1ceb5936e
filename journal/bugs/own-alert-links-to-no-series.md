# The link of the node's own alert showed no series

- **Found by:** a model's independent test, ui/07.
- **Showed:** The `generatorURL` of `PanedbRuleEvaluationIncomplete` opened an empty result.
- **Cause:** It queried one of the node's own metrics, which is stored only if something scrapes it.
- **Fix:** It opens the UI's Alerts page, which lists the rules that fail or wait.
- **Test:** `TestOwnAlertLinksToTheListOfRules`.
- **Cost:** None.
