# Recomputing alerts, and holding only their notifications

## The problem

Release 7a90b46 applied each step once, so it had to guess beforehand whether the step's samples were complete
([rule-completeness.md](rule-completeness.md)). It guessed per producer, and after any fault for all rules at once.

- With one of three nodes killed and every sample on time, each page came 83 s after its step.
- In a graceful rolling restart the median page took 104 s. vmalert, on the same cluster, took 22 s.
- 24 known issues gave false, late or missed alerts.
- At full size one node counted 407 to 494 s of deferred steps and 100 s of producer lists, against 33 s for the alerts.

That entry had rejected revising steps because "a notification cannot be withdrawn". But only the notification has to wait.

## Options

| Option | Result |
|---|---|
| A better guess per producer | Rejected on paper. Alerts read series, and eleven of the issues came from that mismatch |
| A fixed delay, as in Mimir and vmalert | Rejected on paper. It delays every page by 30 to 60 s, and covers no outage |
| Check an alert's inputs only when it has a transition | Rejected on paper. `ALERTS` samples cannot change, so every step of an active alert needs the check, and a reader of `ALERTS` needs it for alerts that do not exist yet |
| Confirm each alert step by step while its inputs are complete, and recompute confirmed steps whose rows change | Chosen |

With one of three nodes killed, the next seven pages each came 0.3 s after their step (one run).

`condition` reads rows and gaps, `waiting` turns gaps into waits, and `timeline` is the state machine. The last two are pure.

## What is notified after a correction

An alert's phases are both its state and the record of what was sent, so a correction is the difference of two lists of firings.
A recomputed firing that overlaps a notified one is the same page with other times. Sending it again would page twice.
The first version sent a moved start at once; the notifier took that for a late start, and postponed its end.

A revealed earlier firing is followed by the present state, because Alertmanager keeps only an alert's last notification.

## The waits

| Overdue series | Hold | Why |
|---|---|---|
| Within 90 s of their last progress | Every step | A backlog of any length is awaited while it advances |
| The same, but with newer samples and no fault | Steps, unless the next row is unrelated | Otherwise one lost scrape delays a later page by up to 90 s |
| Silent | The end of a firing | Lag must resolve no alert |
| All of an alert's inputs silent | Also a `for` on an unchanged value | The lookback would repeat one high sample for 5 minutes, and complete it |

The last row replaces a guess from the syntax of the expression. A value that keeps changing, such as a falling rate, measures the silence itself.
It is the one case in which silence holds a start for over 90 s: a condition that held for 30 s of `for: 1m`, before a pause of 150 s, must not page.

Up to 2% of a group hold nothing, since a healthy fleet of 60,000 hosts had 1.3% lagging. That does not apply to a gap that begins during a fault
or while a node is unreachable, nor to what its backlog leaves of it, for up to 10 minutes.

Timeouts count serving time. Outages do not count, and neither do refusals under 10 s apart, in which panedb itself may be what silences a sender.
The wait for the successor of a series that ended during a fault counts the clock. With serving time, a refusal of 5 s in every 15 s held
`sum(event)` for 357 s in simulation.

After an outage of over 30 s every alert that reads samples waits 90 s, because the retries can hold series that nothing predicts.
A new coordinator is published as an outage of up to 25 s, so a lower threshold would bring back the 83 s.

## Failover

| Saved state | Result |
|---|---|
| Phases only; read the whole window before the first step | Rejected on paper: 41 steps of every rule, or 5,760 with a window of a day, on the path of the next page |
| Phases only; read confirmed steps in the background | Built first. A backlog that arrived during the failover was seen after the next step, so an alert that should have been firing was written as pending |
| Phases, rows and the epoch | Chosen. The next evaluator asks for the changes since that epoch, and reads only the last step again, for its values |

An alert that only stays active changes no record; 7a90b46 wrote one for each alert at each step.

One timer per rule was first saved for the timeouts. The progress of one host then renewed the timeout of another at each failover, which
the crash test showed as different `ALERTS`. Up to 128 timers are now saved, by the time at which their gap begins.

Timers are shared by all rules that group a selector alike. Per rule, 400 rules and 1,500 lagging hosts would be 600,000 updates an epoch.
Sharing exposed a race, in 1 of 150 runs of a test: a removed rule saved that nothing was awaited, because no gap touched its own steps,
and after a failover it could be the first to initialize the shared timers.

## Mixed versions

Old nodes assign rules to upgraded ones too, so the work cannot be left to them. Upgraded nodes run the new evaluator and write the old records.
A real upgrade found that 7a90b46 keeps the last step of an earlier end beside an active alert. Both were loaded, and the alert ended and started again.
For a rule without producer labels, those records have one time for all alerts. An old node repeated a firing that had been notified beyond it, so before
cluster version 3 all alerts of such a rule wait together, as they did in 7a90b46.

## Failover

A node that returned after 77 s read a rule's newer state before it received a new epoch. It read the saved steps again at its old epoch, found no rows, and
ended firing alerts. The simulated failovers had always used the newest epoch. A restored rule now waits for the epoch of its state.

## `ALERTS`

It stays stored samples, written once a step is confirmed. Serving its last 10 minutes from the evaluators would make every correction visible, but
an answer would no longer be a function of one epoch, and would fail during a failover. So a query is told which steps are missing, and [corrections](corrected-alert-series.md) replace the samples that late ones have disproved.

That explains a find in 7a90b46, where `ALERTS` kept `pending` for steps that should have been firing, without proving it: a scrape that is later than the timeout gives
exactly that. The firing is now notified and added, and the `pending` samples are corrected.

A rule's markers stop at its first awaited alert, so one lagging host delayed every alert of a rule that reads `ALERTS`. A reader now asks the rule's node which
alerts are awaited, and uses the markers if it gets no answer. Two options were rejected without being built: a marker per awaited group adds series during
a fault, and expanding the inputs of the other rule needs both evaluators at one epoch.

## Cost of a step

One step of 60,000 firing alerts, without its query and commit, on a loaded machine, three runs each:

| | ms |
|---|---|
| 7a90b46 | 14 to 24 |
| A hash and three map lookups per row | 99 to 106 |
| The row's position in the last result, and a preallocated list of points | 43 to 48 |
