# Limits of rules that the docs stated, and no test showed

- **Found by:** a model's comparison of the promises with docs/rules.md.
- **Fix:** Only [the first](long-outage-resolves-alerts.md#a-bound-of-30-days-was-tried) has had an attempt. Each has an expected failure now, in `known.txt` of `internal/rules/alerting/testdata` unless the table names a test.

| Limit | Promise | Why it stays |
|---|---|---|
| Steps and changes older than 24 hours are dropped | A1, A2 | A page for a firing of the day before is of little use, and the catch-up would delay the present ones. The largest rules over a node's alert limits fail too, but say so, as A3 demands |
| Over 16,384 overdue rows of one selector make an alert wait for its whole instance | A4 | Listing each would take more memory than the alerts |
| A reader waits for all alerts of a rule whose node does not answer within 1 s: `TestReaderWaitsForAllAlertsOfARuleWhoseNodeDoesNotAnswer` | A4 | Only that node knows which of them wait. The markers would have to carry labels |
| A held alert of a rule that reads its own `ALERTS` catches up one step at a time: `TestHeldAlertOfARuleThatReadsItselfTakesAnEpochForEachStep`. In one run on three busy nodes, 15 steps took 34 s | P3 | Each step reads the written result of the one before. A fix has to evaluate the rule over unwritten samples |
| Before cluster version 3, an aggregate waits for the overdue series of all its groups | A4 | A node of release 7a90b46 that takes the rule over would notify those steps again. It ends with the upgrade |
| The default interval is 15 s | The meaning of a rule file | Prometheus takes it from its own configuration. A change would move the steps of every running rule |
| A rule over its `limit` keeps the alerts that still hold | The same | Dropping them would [resolve true alerts](limit-keeps-recovered-alert.md) |
| A new recorded name has points for 10 minutes before its load | The same | They are right for the saved samples, and a change would remove points that users have read |
