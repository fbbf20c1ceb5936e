# `/api/v1/alerts` omitted alerts during a handover

- **Found by:** a model's independent test, rules/07.
- **How it showed:** While a node restored a rule, the API returned 200 without its firing alerts. `/api/v1/rules` gave the state `inactive` to a rule of an unreachable node.
- **Cause:** A rule that was not restored counted as unknown only after an error.
- **Fix:** It is unknown until it is restored, unless the cluster has no watermark yet. `/api/v1/rules` reports the state `unknown`. It stays at 200, because A3 needs it to report errors during faults.
- **Test:** `TestAlertsAreUnknownUntilTheRuleIsRestored`.
- **Cost:** `/api/v1/alerts` gives 503 for about one epoch after a rule is added or moved.
