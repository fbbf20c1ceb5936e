# A rule whose saved state could not be decoded raised no alert

- **Found by:** a model's independent test, pacing/02.
- **Showed:** The rule failed at each attempt to load its state, and `PanedbRuleEvaluationIncomplete` never fired.
- **Cause:** Each attempt overwrote the rule's health with the saved one, which reset `failingSince`.
- **Fix:** A failed load keeps the previous health. The state in that test was from 9edf216, which is unreleased, so it gets no migration.
- **Test:** `TestUndecodableStateMakesTheEvaluationIncomplete`.
- **Cost:** None.
