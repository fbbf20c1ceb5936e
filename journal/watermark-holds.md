# What holds the watermark

## Problem

After 17 short faults in 10 minutes, the watermark had stood for 5 minutes although no sender had a request queued. Every fault restarted the timeout of every gap, and every gap of a lagging producer counted as backlog. Each earlier freeze had been answered by an exception to those two rules.

On three real nodes under the fault checker, with a fault about every 35 s, it began to stand 9.5 minutes after the first and became 147 s old.

## Options

| Option | Verdict |
|---|---|
| Let the watermark go on, and widen the window for delayed producers | [Undone before](bugs/minority-holds-watermark.md): it breaks P3 |
| Count each producer's samples, and hold while its deficit shrinks | Rejected on paper. With 15% of 5 s scrapes late, the deficit varies by about 12 s in 100 s, and a backlog at a tenth of the clock's rate gains 10 s. Uneven scrapes have no known rate |
| Any write into a gap restarts all timeouts | Rejected on paper. The small real backlog of each fault would keep an older gap open for good |
| Count only a sender's idle time | Chosen |

## The mechanism

A backlog is the event time from a fault to the sender's return, measured from the producer's own position, so a producer that is 7 minutes behind has seconds of backlog after a fault of seconds. Only its gaps hold. Their 95 s stand while the sender is silent after a fault, and while the event time that it delivers covers the pauses between its writes. A fault restores nothing by itself.

Deleted: the restart of all timeouts, its three exceptions (`hasOwnGap`, `hasOwnExpiringGap`, `isFirstRetry`), the exponential credit, `wasQueued`, and the timeout per producer. The formats of checkpoints and reports are unchanged. The fixed hold after a fault, and the timeout of [slow producers](bugs/slow-producer-holds-watermark.md), stay.

Oldest watermark in simulated runs of 34 short faults. One producer misses scrapes or drops series now and then. "Before" is the first seed that exceeded 30 s, and "after" the test's bound for ten seeds.

| That producer | Current, before | After | 7 minutes behind, before | After |
|---|---|---|---|---|
| Is on schedule | 56 s | 30 s | 942 s | 120 s |
| Has 15% late scrapes | 759 s | 30 s | 1,179 s | 120 s |
| Has series whose timestamps are 45 s older | 742 s | 30 s | 1,582 s | 120 s |
| Has three scrape paths | 39 s | 30 s | 663 s | 120 s |

A backlog in random order is now accepted at 0.4 times the clock's rate, and seeds 15431, 18033 and 18595 of `TestNoFaultCountsAgainstASender` lose nothing. With 30% late scrapes, recovery from 20 minutes of outage took 174 s in one seed; earlier runs took 202 to 281 s.

## What failed

- **The first version passed the simulation, and stood for over 200 s on real nodes.** The checker has a producer that leaves a partition while its late scrapes still arrive, and each counted as its return. With that added, the simulation showed 656 s. An older write now counts only as part of an arriving backlog, which gave 148 s and more. Measuring the absence in event time, and not taking one late scrape for a return, gave at most 44 s in 30 seeds. The real run then peaked at 61 s, which a simulated absence that began within the history matched (62 s, now under 30 s).
- **Keeping the credit of a burst.** After a real outage of 12 minutes, the reordered backlog left 95 s of credit, which covered the pauses between the late scrapes that followed. The watermark was current after about 245 s, with a limit of 180 s. I first blamed reordered scrapes that looked like a long gap, which changed nothing in a replay of the record. With 10 s of credit for short gaps, the replay fell from 272 to 122 s.
- **Reporting no hold for a producer that nothing delays.** The coordinator needs the last hold of a partition that then fails. It is reported, but never below the clock.
- **Ending a catch-up once the hold reaches the clock.** The hold of a sender at 1.05 times the clock's rate is a sawtooth, so it lost its last minute.
- **Extending a backlog to the end of a gap that starts in it.** Exporters with their own timestamps extended it for good.
- **No credit for scrapes that began on schedule.** A backoff of 60 s hides in an interval of 60 s. Such a scrape now debits what it lacks.
- **Counting all smaller scrapes as one long gap.** Dropped series and late scrapes together then stood for 911 s.

## The end of a history

In the fault checker, a new cluster's watermark stood for 75 to 90 s after its senders were current. `panedb loadgen`, whose pods end with stale markers, showed no such wait in four runs, with or without churn. Each partition decided alone whether most producers were current, and late samples renewed the hold of one that had ended. The coordinator now decides, and only a new scrape renews it. A majority of all producers was too strict, since churn can exceed the fleet; only those that lag count against it.

That leaves 20 s, which [a paused sender needs](watermark-limits.md), and up to 2 s after any load. A shorter wait would lose that sender's history, so an instant query waits instead, if the node has a current sample and the cluster has never been current.

## A first sender that never catches up

A current majority ends that wait by itself, since a minority must not hold the watermark: after 20 s without a new scrape, or after a lateness window without a gain on the clock. The price is a load that is not in time order, runs beside live senders, and takes over 10 minutes. It gets `sample-too-late`, and needs `panedb import`. Without a majority, the sender equals a slow load, so the operator decides with `POST /api/v1/admin/watermark`.
