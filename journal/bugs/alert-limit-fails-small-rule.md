# One rule's alerts made a small rule fail

- **Found by:** a model's independent test, known-rules/12; KB21.
- **How it showed:** With 8,000 pending alerts of one rule in a budget of 8,192, another rule could not start 300, and its steps were skipped.
- **Cause:** A rule was guaranteed only the budget divided by the number of rules, most of which have no alert.
- **Fix:** A rule may grow to any size at which the node would be within budget if no rule were larger. A rule that is itself too large still fails and skips its steps, as R12 states.
- **Test:** `TestLargeRuleDoesNotFailASmallOne`.
- **Cost:** A node can hold three times its alert budget in the worst case, not twice.
