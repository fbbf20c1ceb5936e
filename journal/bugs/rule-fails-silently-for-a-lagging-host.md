# A rule that failed only with the samples of a lagging host reported nothing

- **Found by:** a model's independent test.
- **How it showed:** A host that was 90 s late had two info series, which failed a join over windows of a minute. The recorded points of all hosts vanished and the alert never fired, while both rules were `ok` (A3).
- **Cause:** A rule's health was that of its newest step, which lacked that host.
- **Fix:** An alert rule also reports the steps that late samples have turned into failures, for as many further steps, so a steady lag gives a steady error. It stops once other samples repair the step. A recording rule keeps no steps. If it can fail, it is also probed at the oldest step that late samples have reached: every 30 s, and at each step while that fails.
- **Rejected:** Reporting every failed step that is not complete yet. Beside any host that is 10 minutes late, two failed steps would raise `PanedbRuleEvaluationIncomplete` for that long.
- **Tests:** "a rule that fails only once a lagging host has delivered says so, for as many steps" and the scenario after it, in `internal/rules/alerting/testdata/waiting.txt`.
- **Cost:** While hosts lag, up to one more probe in 30 s for each recording rule with a join or a `limit`. It was not measured.
