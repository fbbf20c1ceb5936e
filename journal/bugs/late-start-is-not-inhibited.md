# A late start paged before the alert that inhibits it (partly fixed)

- **Found by:** a model's independent test, consumers/03.
- **How it showed:** One node of three was killed. Warnings started at one step, and the critical alert that inhibits them at the next. Alertmanager paged warnings, which it does not without the fault.
- **Cause:** The steps waited 90 s for retries. Alertmanager counts `group_wait` from an alert's start time, so it notified each start on arrival, and the rules' nodes send independently.
- **Fix:** If the rule set has a critical rule, a start of severity `warning` or `info` that is over 25 s late is sent 5 s later. That covers the inhibit rule of Alertmanager's example configuration, for steps that are released together.
- **Still open:** Other inhibit rules, and an inhibiting alert that is evaluated over 5 s later, as under recurring faults or in a long catch-up. An inhibiting alert can start before or after its target, so no order of true start times is right without Alertmanager's rules. The present time as `startsAt` would be, but it changes the notifications (A1).
- **Test:** `TestOnlyLateWarningsWaitForCriticalStarts`. `consumers/03` in test/known, which inhibits by name, is the expected failure.
- **Cost:** Such warnings, and the later changes of their rules, are 5 s later.
