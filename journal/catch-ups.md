# One measure of a producer's gain

## Problem

Two bugs pulled in opposite directions. A [retried block](bugs/retried-block-is-refused.md) of a sender that was catching up was refused, and faults [renewed the hold](bugs/rare-faults-renew-a-slow-minority.md) of one that never would. The promise separates the two: a backlog is accepted *while it gains on the clock*. Nothing measured that. Four mechanisms guessed it, and a restart or a new coordinator reset three of them.

## Options

| Option | Verdict |
|---|---|
| After a fault, refuse samples below a separate time, and keep the watermark current | Rejected on paper, and [undone before](bugs/minority-holds-watermark.md). P3 defines lateness from the watermark. The separate time must still decide when senders are done, since it never decreases: stored points, the identities of deltas and the elections of pairs rely on that. So every rule would stay. A wrong wait would cost less, but answers would claim a time for which panedb itself has kept samples out |
| Let every fault restart every recent gap | Failed before: a producer that is steadily 7 minutes behind made the watermark 424 s old |
| Keep all gaps open while their producer gains | Rejected on paper. One missed scrape in a catch-up from 9 minutes at 1.15 times the clock's rate would stop the watermark for an hour |
| Measure each producer's lag at barriers, and save it | Chosen |

## The rule

A producer whose lag leaves its usual range *catches up* until it is back, provided that it gains 5 s in every 700 s. Meanwhile it keeps its hold, and each fault gives its gaps their time to return again, for up to the 9 minutes that a silent sender has. Time and lag that a fault explains count neither way. So a fault cannot renew the timeout, and cannot use it up.

Deleted: `restartRetriedGaps`, `lagTrend`, `slowHoldTimer`, `isSendingOutsideWindow`, `isOutsideWindow`, and the exception for producers that nothing delays. The coordinator keeps one rule for what a partition cannot see: producers that do not gain still hold while writes are slow or most are behind.

The timeouts of gaps, and their [credit](watermark-holds.md), stay. They answer another question, whether a write is a backlog or a late scrape. The bounds stay too, and remain choices: [any bound loses a sample in some history](watermark-limits.md).

| Simulated | Release 67b4063 | Now |
|---|---|---|
| A block meets 1 to 7 restarts; outages of 5 to 30 minutes, 1.05 to 5 times the clock's rate | 44 of 256 lose it | None |
| After 15 minutes of outage one producer sends at 0.5 to 1.0 times the clock's rate; a fault about every 35 s to 8 minutes | 15 of 18 cases are not current after 3 hours | Current after 706 to 892 s; three cases at exactly the clock's rate take up to 1,430 s |

## What failed

- **Any jump of the lag starts a protected catch-up.** A late scrape of a producer that has left is such a jump, and so is a missed scrape beside series with older timestamps. The watermark became up to 1,013 s old. A catch-up now counts once a long outage, a lag outside the window or a gain confirms it.
- **The sum of short faults as a long outage.** A host that rebooted for 7 minutes made the watermark 423 s old.
- **Excusing lag before the confirmation.** A jump during a fault and its reversal then looked like a gain: 536 s.
- **Measuring only the newest sample.** Of Prometheus's queues one can be current and another never catch up. The position is the slower queue's while that is outside the window. Without hysteresis, a queue at 585 s changed the position at every scrape, and each change was a new catch-up.
- **Delaying that queue's measurement until the producer's return.** The delay was excused, and its reversal was a gain of 5 s after every fault.
- **Counting a gain only from the lowest lag, within one running timeout.** It passed 600 seeds and then lost samples in three ways. An outage met a catch-up with seconds left; so leaving the window in a fault restarts it. Short backoffs in a crash loop added up to 36 s, more than a sender at 1.05 times the clock's rate regains in 700 s; so after a fault the reference is at most 10 s below the lag. One pause of 40 s did the same; so a gain over the second half of the timeout counts too.
- **Excusing any loss in a step with a fault.** A sender at exactly the clock's rate then held the watermark for good.

## The stalls

A simulation of the fault checker's load found the slow recoveries. Its series without `instance` share one producer, and move between partitions without stale markers.

| 60 seeds, 12 minutes of outage | Median | Slowest four |
|---|---|---|
| Before | 106 s | 214, 236, 354 and 670 s |
| Now | 104 s | 174, 178, 188 and 192 s |

**Writes can precede the first barrier after an outage.** The tracker knew of no fault yet, and ignored the older scrapes of a producer that it had just met. One late scrape then opened a gap over the whole outage, in which each further one looked like a slow backlog. Such writes now reveal the outage themselves. What remains is the sum of two timeouts: a producer that returns in its 100th second with a gap equals a sender whose backlog comes newest first.

In 40 simulated hours of short faults, the watermark was current at most 141 s after a fault, and at most 215 s old, before and after this change. That is the limit for a delayed producer's silence or gap.

Nine real nodes of 67b4063 took 71 faults of zones in 44 minutes. The watermark once stood for 166 s, until about 100 s after the last fault. A replay of the record did not stand, but had one producer at the awaited time: it had ended within the history, whose end coincided with the first fault. The old status could not confirm that, so the status now has `watermarkWait`, the list of lagging producers marks the awaited ones, and the fault checker logs both.

The first run with that status, 53 random faults around a rolling upgrade from 7a90b46, had two stalls of 178 s. Each named the producer without `instance`, which had left a partition, and each ended about 104 s after the last fault.

## Real nodes

Nine nodes on four shared cores then passed an hour of zone faults with seed 7: 102 faults, 2.1 million witnessed samples, no violation. The longest interruption was 8.6 s, and the cluster was healthy at most 16.5 s after a repair. That build lacked the last three corrections of the rule above.
