# Rule evaluation

See also [when a step may run](rule-completeness.md), [cold starts](rules-under-overload.md) and [queries over recorded names](recorded-names.md).

## Where alert state comes from after a failover

This is the design of cluster version 1. [A table replaced it](bugs/alert-state-inferred.md).

The first plan was to recompute it from the raw samples alone. I did not build that, for three
reasons: `for: 24h` needs 5,760 steps of a fleet-wide expression; `activeAt` is lost beyond the
replayed range; and a late sample inside that range turns a firing alert back to pending, which is
a false resolve. `ALERTS` must be written anyway, so the state is saved beside it, and only the
steps after a per-rule marker are recomputed. A rule with no marker starts at its load.
`ALERTS_FOR_STATE` cannot be that state, because two rules of one name share its series.

Wrong guess: a restored alert can be sent as it is. The first failover test got the annotation
"has NaN series". The new evaluator now evaluates the two saved steps again, only for their values.

Cost: the state is written at the watermark, so it is late samples. In an 8 s profile of a catch-up
that sent over 500,000 alerts, listing late changes took 13.7% of the cluster's CPU and creating
series 11%. That is not fixed.

## The boundary of a recording rule

A marker written after the points is not enough. Barriers reach partitions at different moments, so
an epoch can hold the marker without the points. The marker's value is therefore the number of an
epoch opened after the points were acknowledged, and readers of earlier epochs ignore it. A changed
rule stays in the rule set with an end time, or its last 10 minutes would change or vanish.

## Templates

Prometheus's expander parses its text in every call. `BenchmarkExpand`, one annotation of 60,000
alerts, on a loaded machine:

| Method | Time | Allocated |
|---|---|---|
| One call per alert, as `rules.AlertingRule` does at every evaluation | 3.39 s | 1,267 MB |
| One call that ranges over all alerts | 0.26 s | 91 MB |

Annotations are also expanded only when an alert is sent or listed. Prometheus's `notifier` drops
alerts when its queue is full, so the sender is our own.

## Runs with 800 rules and 60,000 producers

`TestFailover -hosts 60000 -alerts 800 -panes 6`, one run each, on 32 shared cores. The load differs
so much that the runs do not isolate the changes. Times are from publication until Alertmanager
accepted the last change of a pane.

| Run | Change | Load average | 60,000 at once | Other panes | Missed / unexpected |
|---|---|---|---|---|---|
| 1 | One queue, one connection | about 30 | 4.1 s | 0.4 to 0.9 s; every fourth pane 6.8 to 7.9 s | 0 / 0 of 155,686 |
| 2 | Changes before resends, 4 connections, catch-up in batches of 7 steps | 64 to 127 | 7.4 s | 0.3 to 0.5 s; catch-up 34 s; kill 5.5 s | 4 / 0 of 132,752 |
| 3 | Balanced assignment, bounded state queue, batches sized by active alerts | 127 to 385 | 12.4 s | 0.9 to 3.3 s; catch-up 61 s; kill 5.9 s | 1 / 0 of 147,075 |
| 4 | Fewer `ALERTS` samples at old steps | 86 to 385 | 6.1 s | 0.7 to 3.9 s; catch-up 76 s; kill 16 s | 5 / 0 of 135,004 |
| 5 | No change to evaluation | 58 to 86 | 4.6 s | 0.9 to 1.9 s; kill 6.0 s | 0 / 0 of 153,222 |

- Run 1's spikes were the resends of each minute, ahead of new alerts in the queue. No later run has them.
- In runs 2 to 4 one node was still catching up on the history load when the measurement began.
  The missed transitions occur only in those runs. I did not trace them. The likely cause is that
  a catch-up merges the end of an alert with its next start. A later review reproduced that, and the
  omission of an alert that ended over 2 minutes before the newest step, in
  `TestCatchUpSendsOnlyTheNewestStateOfAnAlert`; the runs themselves were not traced. The other suspect,
  `maxCatchUpSteps`, is unlikely: the test loads 28 steps of history and the limit is 41.
- Four connections showed no gain for the burst of 60,000, and fewer `ALERTS` samples showed none
  for the catch-up. The machine's load may hide both.
- Plain rendezvous hashing by metric gave the three nodes 400, 280 and 120 rules. Balancing by
  estimated cost gives 320, 320 and 163.

## The missed transitions

Runs 2 to 4 kept no logs, so we looked for every way to lose a transition. `TestEveryTransitionIsDelivered`
skips evaluations and dispatches at random, fails over, and compares what Alertmanager got with an
undisturbed run. The old code delivered 371 of 851 transitions. All causes were one design: the sender
was given the newest *state* of an alert, and not its changes.

| Cause | Now |
|---|---|
| An end followed by a start in one catch-up was merged | A rule keeps a log of changes |
| An alert that fired and ended over 2 minutes before the newest step was not sent | It is in the log |
| The queue replaced a queued change by a newer one of that alert | A lane is a FIFO, and retries a request in place |
| After a failover only the ends of the last step were sent again | The marker's value counts the steps that may be undelivered. Its old constant 1 means the same as before |
| A rule that moved forgot its unsent changes | They are queued first |

A resend must not follow a newer change with an older state. So the queue holds only keys, and reads the
state when it sends. We rejected delaying the marker until delivery: while Alertmanager is down, the next
evaluator would recompute many steps with late samples, and could decide differently.

## Ten times Moraine

Counted by running the generator's rules on 996 hosts and scaling (12 degraded hosts, so about 20% error):

| | Moraine | Ten times |
|---|---|---|
| Per-host rules; distinct without the threshold | 400; 77 | 4,000; 604 |
| Per-service rules; the same | 400; 271 | 4,000; 1,631 |
| Active alerts; of the largest metric | 72,000; 14,000 | 7.2 million; 1.45 million |
| Changes per pane | 600 | 15,000 |

Wrong guess: that those 7.2 million alerts exhausted the memory of the first attempt. They may have, but
there is a larger cause. `1 - avg(rate(idle[W])) > 0.85` holds for *every* host until the data fills 40% of
the window, in Prometheus too. With 6 minutes of history that is, by calculation, 150 rules times 600,000 hosts.
No encoding holds 90 million alerts and their 300 million series, so a node now has an alert budget, and a
doubtful result is counted inside the partitions before it is gathered. A byte limit per read would
not do: 40 nodes can each stay under it for 60 reads at once.

All figures are from one node on 3 shared cores (load average 50 to 100), with the generator on the same cores.

| Change | Set-up | Before | After |
|---|---|---|---|
| Budget, and the lower limit in a history load | 800 rules while 40 minutes of 24,000 hosts of 60 series load; one run each, and the new binary has other changes | Peak 3.67 GB; 627,000 `ALERTS` series | 1.15 GB; 133,000 |
| Interned labels; series labels built by the writer | `BenchmarkStep`: 60,000 alerts, one rule, so no sharing | 61 ms, 100,000 allocations | 33 to 37 ms, 5 |
| That, threshold sharing and parallel application | 358,000 alerts of 100 rules over 15 operands, per pane | 0.49 to 1.30 s; 291 MB of state | 0.09 to 0.32 s; 72 MB |
| All, with the operators' shared lookahead | 8,000 rules, 4,980 hosts, `rebuild-all`, per pane | 1.8 to 2.1 s | 0.8 to 1.1 s |
| Encoding in the four lanes, not in the dispatcher | 59,760 alerts at once, alternating runs: real Alertmanager; a receiver that discards | 3.0, 3.3, 3.0 s; 1.5 s | 3.2, 3.5, 2.8 s; 1.4 s |

- The last change gained no time. It stays because a queued change is about 90 bytes and not its JSON.
  Over half of the burst is Alertmanager's own work; the rest is spread over templates, JSON and series creation.
- The process's CPU with 358,000 alerts did not fall (4.0 to 4.5 s a pane): most of it is writing `ALERTS`,
  which is off the path to Alertmanager. Writing an unchanged alert only every 2 minutes would save most of that,
  but would change `count_over_time(ALERTS[1h])`, so we did not.
- Not built: lifting `service="..."` so that per-service rules are one query. The 4,000 of them already share
  their scans, and took 0.24 to 0.33 s and 0.4 CPU-s a pane.
- Not built: a label dictionary on the wire. A row's labels still cross the network at each pane, but once per
  operand and not per rule: 1.1 million rows at ten times Moraine and not 7.2 million.
- Splitting a metric by rule count was rejected, because each part is another fan-out to all nodes, which on
  1,000 nodes is the main cost. Parts follow the measured alerts, so Moraine has none. On four processes with
  `--memory-limit 1GiB`, 16 rules with 28,800 alerts spread 5, 5, 3 and 3, and kept their start times.
- A catch-up reads up to 7 steps, and the planner took such reads for panels: loading the 8,000 rules with no
  panels made it warm 745 summaries. It now treats short recurring reads as rules.
