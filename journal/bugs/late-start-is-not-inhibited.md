# A late start paged before the alert that inhibits it

- **Found by:** a model's independent test, consumers/03.
- **How it showed:** One node of three was killed. Warnings started at one step, and the critical alert that inhibits them at the next. Alertmanager paged warnings, which it does not without the fault.
- **Cause:** The steps waited 90 s for retries. Alertmanager counts `group_wait` from an alert's start time, so it notified each start on arrival, and the rules' nodes send independently.
- **First fix, since removed:** If the rule set has a critical rule, a start of severity `warning` or `info` that is over 25 s late is sent 5 s later. That covers the inhibit rule of Alertmanager's example configuration, for steps that are released together.
- **What remained:** Other inhibit rules, and an inhibiting alert that is evaluated over 5 s later, as under recurring faults or in a long catch-up. An inhibiting alert can start before or after its target, so no order of true start times is right without Alertmanager's rules. The present time as `startsAt` would be, but it changes the notifications (A1).
- **Fix:** [The present time](../notifier.md#late-starts), with the true one in an annotation. Alertmanager then waits `group_wait` for the inhibiting alert, whatever its rules.
- **Test:** `TestLateFiringsPageAndInhibit`, with a real Alertmanager.
