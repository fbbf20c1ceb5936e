# The rules API ignored filters without brackets

- **Found by:** a model's independent test against Mimir's documentation.
- **How it showed:** `/prometheus/api/v1/rules?rule_name=x` listed all groups. So did `file` and `rule_group`.
- **Cause:** Only Prometheus's names, which end in `[]`, were read.
- **Fix:** Both forms apply.
- **Test:** `TestRuleFiltersApplyWithAndWithoutBrackets`.
