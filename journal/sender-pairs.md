# Pairs of senders

## Problem

Most teams run two Prometheus servers on the same targets. With a replica label, 100 requests/s read as 200. Without one, interleaved samples made false counter resets and read 91.

## What to elect

Only the last option was built. The others were rejected by the case in their row.

| Unit | State | Failure |
|---|---|---|
| A `cluster` label | One entry per pair | The label is a convention. Without it, all pairs are one, and all but one lose their data |
| A producer | One entry per target | Two pairs that both scrape `localhost:9090` share a producer. With different replica names, one pair is dropped. With equal names, one pair's live replica hides the death of the other's |
| A series | 40 bytes each | Series of one histogram can elect different senders |

That last failure needs the parts of two first scrapes to interleave, which Prometheus's shards and 5 s batch deadline allow. A series with one sample therefore yields to the sender that created the producer's other new series. Series of one scrape have equal state, so a checkpoint stores them as runs.

## When to take over

Arrival times differ between replicas, so the rule uses timestamps only: a standby's sample that is newer than the last one by the series' interval plus 6 s.

- A fixed 20 s fails for a 60 s interval: with phases 30 s apart, every sample is a takeover and all are saved.
- A margin under the batch deadline lets a live sender lose single series at random.
- Preferring the lower replica name gives a second gap whenever that replica returns.

Until the second sample the interval is unknown. A takeover then sets it to twice the gap, which ends the alternation after one extra sample. A property test covers intervals from 1 to 120 s, with delays up to 5 s.

The leader answers a standby's write from the election table, so it does not enter the log.

## Backlogs

The first design gave each span of time to one sender. The fault checker broke it: one replica was stopped for a minute during an outage of the cluster. Its backlog then jumped over that minute, and the other's samples in it were dropped.

A series now remembers where its last gap ends. Before that time, a standby's sample is saved unless the store has one within three quarters of an interval. The elected sender gets the same test only where another's samples may be, so a lone sender never loses one to it. Live traffic needs no lookup.

## Deltas

OTLP deltas raised a similar choice. Accumulating them makes `rate` work, but a late delta would change every later sample, and saved samples are immutable. They are stored as sent, so `rate` misreads them.

Refusing them, as Prometheus does by default, was commit b8e4954. It was reverted: a sender that exports only deltas could write nothing. A zero after each start time would make every delta a counter reset, with no state. That was rejected on paper: it halves the mean distance between samples, so `rate` stops extrapolating to the edges of its window and reads up to 15% low for deltas of 60 s over 5 minutes, which looks plausible. It also changes `avg_over_time` and `count_over_time`.

## A gap of 30 s, not 36

The gap exceeded two intervals only if the standby scrapes within 6 s after the elected sender: its first sample after the missing one falls inside the margin.

| Option | Result |
|---|---|
| No margin | A live pair races at every scrape, and the buckets of a histogram stay split between the senders until each has lost once. Not built |
| Keep the standby's last sample | State for values and histograms, and the sample still appears only after 36 s. Not built |
| Hand the series over to that standby while both are alive | Built. The other sender then scrapes over 6 s later, so its second sample takes over |

A handover follows from timestamps, so all series of a scrape make it at the same scrape, in either arrival order. It needs an interval over 12 s; at 12 s the old bound is already 30 s. Three senders 5 s apart would pass a series around for ever, so a second handover waits 10 minutes.

Simulating a million shuffled backlogs showed an older fault. The interval doubled with each consecutive gap, so a later gap went unnoticed and the standby's samples in it were dropped. A sender's own gaps now lengthen the interval by only 1/128 per sample. Consecutive takeovers still doubled it, because they look the same as a longer interval: about 4 in 100,000 fully shuffled backlogs, with one sender down for a part, kept a gap of over three intervals plus 6 s.

## Consecutive takeovers

The saved timestamps cannot tell a longer interval from a shuffle. But a longer interval predicts exactly one standby sample, at the offset that the last two takeovers showed. Only that one is now dropped, and the interval stays. The offset fits in the padding of the 40 bytes. Learning the standby's own interval from its dropped samples was not built: they would have to enter the log.

| 2 million shuffled backlogs, in a throwaway simulation | Gaps over three intervals plus 6 s | Longest gap, against that bound |
|---|---|---|
| Doubling | 81 | 56.5 s over |
| One predicted sample | 0 | 8.9 s under |

The rule decides which samples are saved, and replicas replay from different checkpoints. So the new rule has its own command kind, and the old kind still doubles.

## The election of cluster version 2

The sections above describe the election that older logs replay. Independent tests showed that it could not correct a wrong interval, because it saw only its own output. [Its replacement](bugs/pair-election-learns-from-its-output.md) logs every sender's samples, and [treats stale markers apart](bugs/pair-stale-markers.md).

## Repairing the history

The election decides at once, and three known issues were decisions that later samples proved wrong. Storing both replicas would correct all three, but doubles the memory and the scans of every paired series. From cluster version 3, each has a narrow repair instead:

| Wrong decision | Repair | State |
|---|---|---|
| A value was dropped for one that never came | [It is held, and saved later](bugs/takeover-with-exporter-timestamps-leaves-a-longer-gap.md) | 16 bytes per series |
| A marker was saved because a sender was silent | [It is retracted](bugs/outage-lets-one-replica-end-series.md) | None until it happens |
| A backlog was not compared with restored scrapes | [Backups have the sender](bugs/imports-bypass-pair-deduplication.md) | A bit per restored series |

[Deltas](delta-identities.md) no longer depend on a guess. That page also has the speed of all these changes.
