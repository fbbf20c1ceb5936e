# A rule that reads its own `ALERTS` waits for all of its alerts

- **Found by:** a model's independent test, on three nodes without a fault.
- **Shows as:** With `x < 20 or x < 70 and on (instance) ALERTS{alertname="Low"}`, a host whose samples were all on time paged 79 s after its step, while other hosts were up to 60 s late. That is against A4. The notifications were the right ones. Release 7a90b46 waits too.
- **Cause:** A rule's markers stop at its first awaited alert. Other readers ask the rule's node which alerts are awaited, but each step of this one depends on its own previous step. Readers of over 32 rules, or of a recording of `ALERTS`, also use only the markers. A reader reports no step beyond the first that it awaits, so a reader of that reader waits for all too: 45 to 75 s in the same workload.
- **Open:** Nothing was tried. It is no limit: current alerts could advance, while a held one later catches up at one step for each write of its `ALERTS`.
- **Test:** The scenario "a rule that reads its own ALERTS waits for all of its alerts" in `internal/rules/alerting/testdata` is an expected failure.
