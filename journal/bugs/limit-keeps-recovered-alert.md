# A rule over its `limit` kept alerts whose condition had cleared

- **Found by:** a model's independent test, known-rules/23; KB44.
- **How it showed:** A recovered host kept firing while its rule was over the limit.
- **Cause:** The step was discarded as a whole.
- **Fix:** Such a step ends the alerts that have no row, and changes no other. Prometheus drops all alerts of the rule, those that still hold included. We keep those, because R12 promises it.
- **Test:** `TestRuleOverItsLimitOnlyEndsAlerts`.
- **Cost:** None.
