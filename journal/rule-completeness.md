# When a step of an alert rule may run

This is the design of release 7a90b46. [Recomputed alerts](recomputed-alerts.md) have replaced it.

## The problem

The watermark stays within 30 s of the clock however many producers stall, and a step is applied
once. On da79500, a 6-minute outage with a sender that returned 20 s after the restart resolved
`x > 0` and fired `absent(x)`, although no sample was lost. A sole sender that fell 2 minutes behind
did the same to rates.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Hold the watermark | It breaks the freshness of every panel for one sender |
| A fixed `query_offset` | It delays every alert, and no value covers an outage |
| Revise applied steps | A notification cannot be withdrawn |
| Wait for every producer that a rule reads | Full Moraine had 800 lagging producers in a healthy run, so fleet rules would always be late |
| Freeze the alerts of lagging producers | A producer that stays 2 minutes behind would never fire or resolve |
| Wait for most, for all after a fault, and defer steps per producer | Chosen |

The majority is taken per selector, not over their union: a join with one `kube-state-metrics` must wait
for it, however many kubelets are current.

The producers of a selector come from `group by (job, instance)`, cached for 5 to 10 minutes, and read
only while some producer is behind. The set is read again sooner only if producers that are newer than
it could change the outcome.

A deferred producer needs no state per rule. A rule keeps a pointer to the last report of lagging
producers, and the difference to the next report gives the steps to replay. Per-rule cursors would be
7 million entries when 30% of Moraine stalls.

A silent producer has two limits. Rows that are present count at once, so `absent()` fires. Rows that
are missing count only when it returns or is forgotten, because a delay of 2 minutes begins as silence.

## Wrong guesses

- **`ALERTS` can record a deferred decision at the current step.** The fault checker showed 11 false and 4
  missed transitions of `x > 3 unless ALERTS{alertname="High"}` with no fault at all. Deferred steps now
  write `ALERTS` at their own times, and a reader with producer labels waits for every producer.
- **A failover rarely meets deferred steps.** The fault checker found transitions one step late after a restart. Saving a
  cursor per producer would make a series of each. The marker now has only the oldest deferred time; the next evaluator
  repeats the steps from there for all rows, and each alert's last `ALERTS` sample tells which it has had.
- **A query restricted to the lagging instances is nearly free.** At 4 million series it took 70 to 700 ms a
  pane. At 60,000 hosts, 2% reordered scrapes made 35,000 to 55,000 distinct summaries per node in 5 minutes,
  and 6.3 of the operators' 27 CPU-seconds went to parsing and matching their regular expressions (one run).
  Above 256 values a matcher is no longer an index lookup. Now rules that share a query share one list, a
  matcher has at most 200 values, and brief lags of a large fleet skip their steps. That could fire a pending alert, so active alerts are exempt.
- **Waiting for all producers after a fault ends quickly.** At 60,000 hosts, over 580 of 800 rules were still waiting
  100 s after a restart, because some scrape is always late. After 90 s the last 1% is no longer awaited.

The gain of each of these changes was not measured alone.

## Fencing

A node that returned from isolation continued from its own state, and sent ends that another evaluator had
superseded. Comparing markers and keeping the state when nobody else had evaluated would need queued
notifications to wait for that check. Instead, any doubt retires the state with its queue, and the rule is
restored like one that moved. An isolated node therefore no longer keeps its alerts alive, so their validity
went from 15 minutes to an hour. Longer would delay a dead man's switch further.

## Publishing at a start

On 992 nodes, each retried against the coordinator every second. A node now compares its own copy of the
rule set first. If it must publish, it waits for its turn, counted in published epochs and not in
seconds, so that a coordinator in trouble gets no further callers.

## Long waits

Not awaiting the last 1% broke promise A1: a fleet-wide sum could fire because an outage had delayed one sender. A step
now waits for every producer that an outage has delayed. The price is that one ordinary late scrape looks the same, so
after an outage the rules over a large fleet stay up to 2 minutes late for some minutes.

The run in which rules waited for seven minutes kept no causes. The rule lists of later runs showed single producers
that held dozens of rules, and we found four ways in which such a wait was renewed:

| Cause | Now |
|---|---|
| A late scrape of a silent producer made it a sending one again, for up to 10 minutes | A producer that a step has passed is no longer awaited |
| Any refusal, such as for memory or an expired epoch, counted as a fault | Only an unreadable partition does |
| So did each change from "no recovering sender" to "one" | Silent producers count too, so there is one change per outage |
| A transfer of leadership counted as an outage. At ten times Moraine, 7,949 of 8,000 rules waited, probably for that reason | It does not |

Wrong guess: that a brief fault needs no bound by the clock, only by event time (`744eca0`). While the watermark is
behind, every late scrape then holds all rules, so `e482845` restored it.

A rule whose rows each depend on one producer now defers an outage's stragglers, instead of waiting.

## Retries after a fault

A fault can delay a series or a producer that the cluster has never seen, or one shard of a producer that looks current. No
report shows those, so only a timeout can cover them.

| Option | Result |
|---|---|
| Hold only rules whose selectors have delayed producers | The bug: [steps-run-before-retries.md](bugs/steps-run-before-retries.md) |
| Hold until 90 s after the last fault | Rejected on paper: sustained overload would stop all alerts, and one 503 would cost 90 s |
| Hold each step for 90 s after its own time or the last outage | Built first. Each brief outage restarts every step's wait |
| Hold each step for at most 90 s of serving time, and less after a brief fault | Chosen |

Measured on 3 nodes with `loadgen`: 12,000 hosts of 60 series, 150 rules, and 5% reordered scrapes, so that up to 450 producers
lagged. Each build ran once, beside the other, on a loaded machine. The figures are the mean seconds from a step's publication
until it was applied, over the steps applied in each period.

| | Before | After |
|---|---|---|
| No fault, 3 minutes. No step waited in either | 0.15 | 0.20 |
| Minutes 1 to 4 after a node's restart | 6, 13, 61, 58 | 30, 11, 24, 3 |
| Minutes 1 to 4 after a kill | 6, 52, 0.2, 0.2 | 20, 43, 17, 0.4 |

In both builds some steps waited for 2 to 5 minutes after the restart. After the kill, they did only before the change. In a later run
without a fault, 2 of 1,799 steps waited, for under 60 s, for a tenth of a small selector's producers; the mean was 0.16 s.

A node that restarts cannot know how much of a run of faults was serving time, so [each epoch lists the outages](bugs/outages-hold-steps-beyond-bound.md).

The skip of brief lags under "Wrong guesses" lost alerts, and is gone: [deferred-steps-skipped.md](bugs/deferred-steps-skipped.md).

## The producer report

Every evaluator asked every leader at each epoch while a rule waited: 1.1 MB per call in one run. Reports within a pane now
back off, a node answers equal requests once, and above 48 leaders one relay per block of nodes gathers them. One
relay for the whole cluster was not built, because it would send the whole report to every evaluator.
