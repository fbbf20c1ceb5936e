# Rule evaluation

## Where alert state comes from after a failover

The first plan was to recompute it from the raw samples alone. I did not build that, for three
reasons: `for: 24h` needs 5,760 steps of a fleet-wide expression; `activeAt` is lost beyond the
replayed range; and a late sample inside that range turns a firing alert back to pending, which is
a false resolve. `ALERTS` must be written anyway, so the state is saved beside it, and only the
steps after a per-rule marker are recomputed. Recomputation remains for a rule with no marker.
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
