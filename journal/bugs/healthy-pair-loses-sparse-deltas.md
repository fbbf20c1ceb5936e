# An independent pair lost sparse deltas, and doubled overlapping ones

**Found by** a model's independent test.

**Symptom.** With `--replica-deltas independent`, two healthy replicas that omit deltas of 0 kept 2,470 of 2,500 events. After a stall of the elected replica, its backlog and the other's deltas overlapped by 10 s, and 420 of 410 orders were counted.

**Cause.** Deltas went through the election of scrapes. That takes silence for a failure, hands over between live senders, and compares only the ends of samples, within three quarters of an interval. For deltas, each change of sender loses the time between the two schedules.

**Fix.** From cluster version 6, `pair/independent.go` decides by intervals. A delta that overlaps another sender's saved one is dropped. A standby's delta that overlaps none is held, and dropped once the elected sender covers it. If that has not happened an interval plus 6 s later, the standby takes over, and its held deltas are saved. A delta without a start time is taken to start at its sender's previous one.

**Options rejected on paper.**

- Judging a sender's liveness by its other series: without `instance` those are in other partitions, and a sparse sender may have none.
- Saving whatever overlaps nothing: it is exact while exports arrive in the order of their ends, but each race between the replicas loses the time between their schedules.
- Waiting for two intervals without holding anything: exact for a healthy pair, but a takeover would lose more than the promised two intervals.

**Test.** `TestHealthyIndependentPairCountsEverySparseEventOnce`, `TestIndependentDeltasNeverOverlapAcrossATakeover` and `TestHeldDeltaSurvivesARestartButNoDeletion`. The earlier tests of independent senders run at both versions.

**Cost.** A new section of the partition manifest. The first deltas after a takeover become visible an interval plus 6 s later than the others. An overlap of up to 20 ms counts as none, so that a shuffled backlog of aligned senders loses no interval; an event within it can count twice.
