# Readers of ALERTS missed a firing alert whose steps were held

- **Found by:** a model's independent test, twice: before and after the evaluator was rewritten.
- **How it showed:** One host of `max(load) > 1` died, and the condition was then false for one step. The alert kept firing, but 285 s later a rule with `unless ALERTS{...}` paged. A dead host's own alert had the same effect on its readers.
- **Cause:** An end waits for silent inputs for the lateness window, and `ALERTS` gets only confirmed steps, so the series left the lookback. Readers were told only of the alerts whose start waited.
- **Why the hold stays:** Without it, an alert would resolve because its producer lags.
- **Fix:** The reader already tracks the gaps of the `ALERTS` that it selects. An active alert without samples is a held one, whatever holds it and on whichever node, and that held the reader's ends. It now holds a start too, from the step at which the series leaves the selector's range, if the operators above the selector can turn a missing series into a row (`unless`, `absent`, `count() < n`). `count(ALERTS) > 3` does not wait.
- **Rejected:** Telling readers of every held alert delays all their pages by 10 minutes whenever a host with a firing alert dies. Writing the held state to `ALERTS` needs a correction of up to 40 steps for each such alert, and corrected steps are slow to query.
- **Wrong guess:** The rewrite was thought to have fixed it. The first version of this fix began to wait 1 ms too late, since the gaps of `ALERTS` are shifted by that.
- **Tests:** "an alert that a dead host holds keeps suppressing its reader, and delays no count of alerts" and the scenario after it, in `internal/rules/alerting/testdata/readers.txt`; `TestAbsenceOfAlertsAddsRowsOnlyThroughSomeOperators`.
- **Cost:** Such a start is as late as the end that allows it: up to the lateness window.
