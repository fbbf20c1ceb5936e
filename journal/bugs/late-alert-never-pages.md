# An alert that started and ended during an outage paged nobody

- **Found by:** a model's independent test, connectors/02 and consumers/04.
- **How it showed:** Ten alerts held for 75 s while the node was stopped. Alertmanager got every start and end, and notified its receiver of none. After the first fix, its page listed 1 of the 10.
- **Cause:** Alertmanager flushes a new group as soon as it gets a start that is older than `group_wait`, and omits what has ended or not yet arrived. A catch-up sent a start and its end in one request, and divided the starts of a step among four concurrent requests.
- **First fix, since removed:** A lane sent an end at least 500 ms after its start. It has all alerts of a name, so the starts of a step are in one request, up to 1,000. A refused connection no longer halves the next request.

Alerts in the first page of Alertmanager 0.25, in 20 trials each:

| Starts | Of 10 | Of 100 |
|---|---|---|
| In four concurrent requests | 2 to 6 | All in 5 trials; at least 25 |
| In one request (chosen) | All | All in 17 trials; at least 33 |
| First with the present time as `startsAt`, then with the true one | All | All |

The last was rejected: it sends false start times, which changes the notifications (A1).

- **What remained:** Alerts of later steps of the catch-up, and those of a group that was already notified, wait for `group_interval`, and have ended by then. Only holding their ends for that interval would page them. It is 5 minutes by default and unknown to panedb, and every later change of the alert would wait too, so the catch-up of an alert that flaps would never finish. The resend of an earlier end probably leaves such a group too, so an alert that recurs in an outage can page nobody (consumers/04). Omitting those resends while a rule is behind was not tried.
- **Fix:** The rejected option, with the true times in annotations: [the alert fires for its true duration from now](../notifier.md#late-starts).
- **Test:** `TestLateFiringLastsForItsTrueDuration`, and `TestLateFiringsPageAndInhibit` with a real Alertmanager.
