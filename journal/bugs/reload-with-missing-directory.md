# A reload removed the rules of a missing directory

- **Found by:** a model's independent test, rules/30.
- **How it showed:** With one of two `--rules` directories unmounted, a reload returned 200 and resolved its alerts.
- **Cause:** A reload refused only if no pattern matched. A start checked each pattern.
- **Fix:** Both use the same check.
- **Test:** `TestReloadKeepsTheRulesOfAMissingDirectory`.
- **Cost:** To remove the last rules of a pattern, load a file with `groups: []` there first.
