# A recording rule saw the same step of a later alert rule

- **Found by:** a model's independent test, rules/22.
- **Showed:** Its points started and ended one step before Prometheus's.
- **Cause:** `LaterRules` covered only recording rules.
- **Fix:** From cluster version 2 on it also names alert rules, whose series the rule then selects 1 ms earlier. That first fix missed subqueries, `rate`, `increase` and `delta`, windows or `timestamp` without one `alertname`, and an `alertname` that both an earlier and a later rule have. Such a rule is now sequential, and each step hides the later rules' samples of its own time. Rules of one name are told apart by their constant labels; if those are equal, both count as later.
- **Test:** `TestRecordingRuleMissesTheSameStepOfLaterAlerts`, `TestRecordingRuleMissesLaterAlertsWhereNoOffsetCan`.
- **Cost:** A sequential rule makes one query per step, and gathers its `ALERTS` samples; not measured. It applies from the next change of the rules.
