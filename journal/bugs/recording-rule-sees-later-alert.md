# A recording rule saw the same step of a later alert rule

- **Found by:** a model's independent test, rules/22.
- **Showed:** Its points started and ended one step before Prometheus's.
- **Cause:** `LaterRules` covered only recording rules.
- **Fix:** From cluster version 2 on it also names alert rules, whose series the rule then selects 1 ms earlier. Not fixed: subqueries, `rate`, `increase` and `delta` over them, windows or `timestamp` without one `alertname`, and an `alertname` that both an earlier and a later rule have.
- **Test:** `TestRecordingRuleMissesTheSameStepOfLaterAlerts`; the open part is `TestRecordingRuleSeesLaterAlertInAWindow`.
- **Cost:** None measured. It applies from the next change of the rules.
