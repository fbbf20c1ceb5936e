# An alert that started and ended during an outage paged nobody (partly fixed)

- **Found by:** a model's independent test, connectors/02.
- **How it showed:** Ten alerts held for 75 s while the node was stopped. Alertmanager got every start and end, and notified its receiver of none.
- **Cause:** A catch-up sent a start and its end in one request, so the group was resolved at its first flush.
- **Fix:** A lane sends an end at least 500 ms after its start. Alertmanager flushes a new group at once if a start is older than `group_wait`, so the group now pages. **Still open:** that page lists only the alerts that had arrived by then, 1 of the 10; and a group that has already been notified flushes only after `group_interval`. Either would need ends held for that interval, 5 minutes by default and unknown to panedb, or false start times. Alertmanager's API has no other means: a group's timer is reset by the first old start, a flush omits what has ended, and nothing tells the sender when a flush has happened. Holding each end for 5 minutes would delay every later change of that alert, so a catch-up of an alert that flaps would never finish.
- **Test:** `TestLateStartPrecedesItsEndByTheMinimumFiringTime`. `test/known/scripts/connectors/02-outage-alert-never-pages.py` shows the rest.
- **Cost:** A backlog of a rule whose alerts change at every step drains at two to four steps a second.
