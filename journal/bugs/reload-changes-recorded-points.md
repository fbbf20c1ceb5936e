# A reload changed past points, or interrupted a series

- **Found by:** a model's independent test, rules/06, rules/14 and rules/23.
- **Showed:** A changed `interval` left a gap. Editing the first of two rules for one series gave the last 15 minutes the second one's values. An edit hid a series for one step from its own rule and from earlier ones.
- **Cause:** An ended definition was appended as an unrelated rule: it lost its precedence, and its stale markers had their own time and visibility.
- **Fix:** Unless rules are only added, all definitions of a name end together, in their order. The stale markers take the time and the visibility of the successor's first step. Sorting ended rules would not have covered a swap.
- **Test:** `TestReloadsFollowAStepwiseEvaluation`, `TestEditKeepsTheAlertOfAnEarlierRule`.
- **Cost:** For a day, the rule set also holds the unchanged rules of an edited name.
