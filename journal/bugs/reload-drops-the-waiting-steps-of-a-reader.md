# A reload dropped the waiting steps of a reader of ALERTS

- **Found by:** a model's reading of the stated limits, and then a scenario.
- **How it showed:** `count(ALERTS{alertname="High"})` waited for a host that fell 6 minutes behind, and was edited meanwhile. The firing that the host's samples gave it before the edit was never notified (A2).
- **Cause:** Steps of a replaced definition that delayed the new one by 5 minutes counted as failed, and were not read again.
- **Fix:** If its prerequisites are the cause, the definition then runs those steps without waiting. Later samples of `ALERTS` correct them like any late ones, and the notifications stay deferred until those rules have written the steps.
- **Tests:** "a reload keeps the steps of a reader that wait for over 5 minutes" and the scenario after it, in `internal/rules/alerting/testdata/reloads.txt`.
- **Cost:** The pages of the new definition can be deferred with them, for the rest of the lateness window.
- **What remains:** A definition that runs out of time or memory, or keeps failing, is still abandoned, since the reload may be the remedy.
