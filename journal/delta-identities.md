# OTLP deltas by identity

## Problem

A delta must count exactly once, and a nearby one is no substitute for it. Release 7a90b46 had two mechanisms, and four known issues between them. A series kept the identities of its newest 8 deltas, so an older one looked like a resend. The election inferred whether a pair forwards one stream or measures it twice, from overlaps, equal timestamps and 20 ms of jitter. Each [repair of that inference](bugs/pair-drops-both-copies-of-a-delta.md) caused a loss or a doubling elsewhere.

No inference can work. Replicas a and b share four deltas without start times, a sends one at 20 s, and b one at 20.5 s. Forwarders that each received one export must sum to 6, and independent replicas with jitter to 5. The bytes are equal.

## Options

| Option | Result |
|---|---|
| Infer the mode from overlap alone | A prototype both lost and doubled deltas |
| For independent replicas, save whatever overlaps no saved delta, with no election | Rejected on paper. With aligned schedules and a shuffled backlog, both versions of a delta can overlap a neighbor by 1 ms, and a whole interval is lost |
| Without a declaration, refuse every delta of a replica that has no start time | Rejected on paper: a sole sender with a replica label could write nothing |
| Declare the mode, and without a declaration refuse only what may overlap another replica | Built |

A delta without a start time is taken to start at its sender's previous one. The true start is no earlier, so that can refuse too much, explicitly, but never doubles. It also lets the second replica continue when the first stops. An empty interval is refused beside another replica's deltas too: it has the tag of a missing start time, and an independent replica's first delta may be one of those.

The mode travels in each write command, so all replicas of a partition agree on it. Forwarded deltas still update the election, which keeps stale markers working, and lets a cluster change to `independent` without doubling an interval.

## The table

A partition keeps the timestamp, identity, duration and first sender of every delta in the lateness window. An identity has 32 bits, and is compared only with those of 17 milliseconds. A known delta is still appended at its recorded timestamp, so the store decides, and an outdated record cannot lose it.

Two bugs shaped it.

- **A resend doubled after a deletion.** The search stopped at the first free millisecond, which a deletion could open before a moved delta. It now reads all 17, and a deletion removes the records whose samples are gone.
- **A resend doubled after a restore.** The first build wrote a record, and removed it at the end of the command if the store had refused the sample. In between, a restored delta of that millisecond saw the record and moved. The property test of the OTLP path found it. Records are now confirmed before any delta moves.

A moved delta had no record after the lateness window or a restore, so its resend met another value and was refused, although it was saved. It is now compared with the consecutive samples from its end on (`TestResendOfAMovedDeltaIsAcknowledgedWithoutItsRecord`). Comparing all 17 milliseconds would acknowledge, and drop, a late delta whose value a nearby one has.

When an expired record is freed depends on slice capacities, which differ after a restart. So no decision reads a record before the window. Overlaps with older and with restored deltas are found from their ends in the store.

## Cost

A record has 24 bytes and a series 64, with up to a quarter of slack: by calculation 1.3 KB for a series at 15 s, against 220 bytes before. It is now in the memory budget. Leaders give 503 for deltas above a fifth of it, and above 512 MiB in one partition, because the table is part of the manifest.

`BenchmarkApply`, ns per logged sample, three alternating runs on two shared cores:

| Writes | 7a90b46 | Now |
|---|---|---|
| Plain | 66, 65, 66 | 74, 69, 64 |
| Plain, an earlier set of runs | 64, 55, 64 | 57, 61, 69 |
| Pair | 207, 187, 183 | 184, 170, 171 |
| Pair whose standby's values are all held | 211, 191, 173 | 190, 188, 172 |
| Deltas | 522, 487, 529 | 353, 331, 329 |
| Forwarded deltas | 490, 479, 460 | 396, 408, 394 |

The old table copied each series' records at every delta, which the new one does only when it grows. Holding values at first cost about 14 ns. An early exit from the search for pending markers, and a plain comparison in place of `cmp.Or`, together won that back.

## What remains

Backups [have the identities](restored-sender-state.md). Before the lateness window, [the newest identities still tell a resend](bugs/late-delta-is-taken-for-a-resend.md). Independent senders are [elected by their intervals](bugs/healthy-pair-loses-sparse-deltas.md).

The inference and the table of 8 stay in files named `legacy`, because replicas of 7a90b46 apply the same log until the cluster reaches version 3. `TestLogsOfOlderClusterVersionsGiveTheSameSamples` compares 40 random logs with a digest that the code of 7a90b46 gave.

`TestSavedDeltasAreTheAcknowledgedIdentities` is the property test, and `TestUndeclaredIndependentSendersNeverOverlap` that of the default mode.
