# A rule that reads its own `ALERTS` waited for all of its alerts

- **Found by:** a model's independent test, on three nodes without a fault.
- **Shows as:** With `x < 20 or x < 70 and on (instance) ALERTS{alertname="Low"}`, a host whose samples were all on time paged 79 s after its step, while other hosts were up to 60 s late. That is against A4. The notifications were the right ones. Release 7a90b46 waits too.
- **Cause:** A rule's markers stop at its first awaited alert. Other readers ask the rule's node which alerts are awaited, but each step of this one depends on its own previous step. Readers of over 32 rules, or of a recording of `ALERTS`, also use only the markers. A reader reports no step beyond the first that it awaits, so a reader of that reader waits for all too: 45 to 75 s in the same workload.
- **Fix:** Every reader asks, itself included, with one call per node. A rule reports the alerts that await its own inputs and those that await the alerts it reads, each with its labels and first step. A rule that comes later in the order sees that step, and any other the one before, so a held alert of a cycle advances by one step for each answer. The labels that tie a row to an alert now come from the expansion through recording rules.
- **Test:** The scenario "a rule that reads its own ALERTS waits only for the alert of the same row" in `internal/rules/alerting/testdata`, and the next one.
- **Cost:** Such an alert catches up at one step for each one or two epochs. The call has a new format, so before cluster version 4 a reader uses the markers of rules on other nodes.
