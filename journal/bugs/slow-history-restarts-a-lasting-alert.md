# One slow batch of a history load restarted an alert that never ended

- **Found by:** a full run of CI at a load average near 600. `TestHealthyZonesServeDuringPartialFaults` reported 294 answers in which `ALERTS_FOR_STATE` of `vector(1)` with `for: 1m` changed, all before its first fault. Release bbeab1f has the same code.
- **Cause:** a batch of history that takes over 5 s makes its rules skip to the last steps that decide their state, and such a skip ends pending alerts. If the first batch was the slow one, it had one step, so every alert with a `for` was pending and started again. The run's record was not kept. Its log fits this cause, since no pane was evaluated for 86 s after the first, and a unit test gives the same answer.
- **Fix:** a rule with pending alerts skips only once it has evaluated as many consecutive steps as follow a skip, which cover its `for`. An alert that is active from the first step has then fired, and a skip keeps it. A second skip can no longer cut those steps short either.
- **Rejected:** exempting rules without selectors (commit bda4e7c7), which left the restart in every other rule; no skip while any alert is pending, which a large fleet always has; keeping pending alerts across a skip, which can page for a condition that did not hold in between.
- **Remains:** an alert that becomes pending within one `for` before a skip starts again after it. Only steps from before the rule's load are skipped.
- **Test:** `TestSlowHistoryLoadKeepsTheStartOfALastingAlert`.
- **Cost:** up to `for` plus `keep_firing_for` plus two further steps at the start of a slow history load, and after each change of the rule's node.
