# A sender is taken for silent, and a producer that has left for a sender

Found by a model's independent test: 3,000 simulated histories with one delayed sender each, since one backlog protects the others. Release 67b4063 has all three bugs. The tests are in `internal/watermark/silence_test.go`.

## An outage just after a sender's own pause

- **Cause:** A sender counted as silent until it had delivered a tenth of its pause, so that one late scrape is no backlog. An outage in that time gave it no hold, and its whole backlog was refused.
- **Fix:** A second scrape that follows in order, within an interval, ends the silence.
- **Failed:** Doing so just after a fault too. Late scrapes of producers that had left then made the watermark 541 s old in one more of 200 histories.

That left an outage between the first and the second scrape. Until the second, the sender equals a producer that has left, and whose last scrape was late. So any fix ages the watermark in that history too. The cost below is the number of 600 seeds of `measureAgeWithLeavingProducers` in which it becomes over a minute old.

| Option | Seeds | Oldest |
|---|---|---|
| No protection | 19 | 1,164 s, for the reason below |
| The protection of any sender, which faults renew for 9 minutes (commit 2f6eb000) | 109 | 654 s |
| One time to return, in which the producer's samples are a backlog and any write confirms it | 60 | 1,162 s: a current scrape confirmed a catch-up over the absence |
| One time to return, which only the next write in order confirms (chosen) | 40 | 554 s, as without it |

- **Second fix:** `resumption.go`. It derives its state from the fault holds, so no checkpoint changes.
- **Checked:** 432 histories of a sender that resumes after 200 or 520 s, with each order of delivery and faults of 3 s to 12 minutes. Five lose samples, all in an order that loses them without a fault too.
- **Wrong at first:** A long outage had ended the catch-up before the second scrape, so the confirmation restarts it. A producer that was current before the outage got a second time to return. So did one that had ended within loaded history.

### Faults that outlast the one time to return

- **Found by:** a model's reading, and reproduced by a model's independent test. A sender pauses for 520 s and delivers one scrape. Its retries then meet six crashes of a few seconds, and three scrapes got `sample-too-late`.
- **Wrong guess:** that it equals a producer that has left. A sender that has paused delivers nothing, whereas the older scrapes of one that has left keep arriving. `lastHeard` shows which, and was in checkpoints already.
- **Third fix:** `pause.go`. If nothing has arrived since the first 100 s of a silence, the next scrape in order ends it, and the sender has the protection of any other. Its 9 minutes start at its last write, not at the faults during its pause. A producer that has written nothing since its newest scrape keeps its gaps for that time, and the gap of a long pause starts an interval after its last scrape.
- **Failed:** replacing the second fix by the third. A sender whose older scrapes had kept arriving then lost its one time to return, and its backlog. Both stay.
- **Failed:** keeping the gaps of every silent producer for 9 minutes. 346 of 600 histories of leaving producers then had an old watermark.
- **Measured:** of 1,000 random senders that pause and then meet faults (`isRefusedAfterPause`), 60 lost samples before, and 3 do now. Seed 518 does so only because of the faults: it fills only later gaps for 188 s, in random order, and the oldest times out. [That was fixed later](newest-first-backlog-is-refused.md#after-recurring-faults).
- **Cost:** of 1,000 seeds of `measureAgeWithLeavingProducers`, 72 instead of 62 have a watermark over a minute old; the oldest stays at 554 s. A producer that ends with one scrape after a pause holds the watermark for up to 9 minutes while faults recur.
- **Tests:** `pause_test.go`, and `TestLateScrapeAfterAPauseHoldsTheWatermarkThroughRecurringFaults`. Two tests required that such a scrape holds for at most 100 s. They keep their limits for a producer whose older scrapes keep arriving.

## An unordered backlog of infrequent scrapes

- **Cause:** A gap timed out after 95 s. At the clock's rate, a scrape of a 4-minute interval takes longer than that to arrive.
- **Fix:** The timeout is at least the interval plus 6 s. Of 300 such senders at 1.1 times the clock's rate, with two outages of 12 minutes, 25 lost samples, and then 8 did.
- **Second cause:** `isOnSchedule` got the time between two scrapes' arrivals after it was clamped to `maxInterval`, 5 minutes. That is within a third of a 4-minute interval, so the first scrape after a long outage was on schedule. Its missing part was debited, and the next writes to older scrapes did not end the silence.
- **Second fix:** It gets the actual time. Of 1,000 such senders 19 lost samples, and of 1,000 with other intervals (230 to 300 s), rates and backoffs, 7. Now none does.

## Late scrapes of producers that have left

**Bounded, but open.** With 200 seeds instead of 10, `TestShortFaultsDoNotHoldTheWatermarkForProducersThatHaveLeft` fails for 8, as with 67b4063. The watermark becomes 64 to 1,164 s old.

### The regression of seed 71, from 127 s to 991 s

- **Cause:** The tracker had expired the producer. One scrape at the edge of the lateness window added it again, with a confirmed catch-up. Its next scrape was current, which extended `catchUp.end` over the 10 minutes of its absence. Every fault then renewed that gap.
- **Fix:** A first scrape alone extends the end to later ones only if a long outage has delayed it. The producer keeps its hold.

Each option also ran 1,500 histories of a sender that pauses for about the lateness window, with and without faults. The package's tests alone pass with the first option.

| Option | Seed 71 | Newly refused |
|---|---|---|
| A first scrape outside the window confirms no catch-up | 127 s | 2 histories |
| The same, only for a producer that had expired | 127 s | 1 |
| An expired producer keeps its silence | 991 s, but seed 156 passes | 6 |
| A first scrape never extends the end | 127 s | None of those, but `TestFaultsRenewTheGapAfterAFirstScrapeFromAnOutage` |
| It does so only after a long outage (chosen) | 127 s | None |

By reasoning, one history loses protection: a real sender with the writes of seed 71 and no long outage, which retries the gap only after its timeout.

### Seed 167, which had no bound

- **Cause:** A producer with an interval of 1 s returned with a gap, and filled the list of 256 unsettled scrapes before that timed out. A full list replaced its last entry, which left one artificial gap of minutes. Each ordinary late scrape in it earned the credit of a long backlog, and renewed the timeouts of all gaps.
- **Fix:** A full list evicts the complete scrape that leaves the shortest gap. The age is now 152 s. 1,500 seeds of the tests of random faults refuse nothing, as before.
- **Failed:** Evicting only scrapes that had arrived on schedule. The late ones then filled the list.

### What remains

In each traced case the writes equal those of a sender that is owed a wait. Nobody else has checked that yet, so it is not listed as a limit.

- **Seeds 156 and 545, 9 minutes:** One late scrape adds an expired producer again, without its silence. A fault follows within 100 s, and recurring faults await it as any new sender.
- **Seeds 63, 148 and most others, up to 170 s:** The producer is current again, and the gap of its absence is part of a fault's backlog until it times out.
- **Seed 595, 263 s:** Late scrapes arrive at the end of that gap, as those of a backlog do that comes newest first.

The history that lost protection with the fix of seed 71 is `TestBacklogOfAnExpiredProducerIsRefusedAfterALateRetry`. Its writes equal those of seed 71 until the retry, and `TestFaultsDoNotRenewTheGapAfterOneLateScrape` demands a current watermark for them. The [deadline of holds](irregular-producer-holds-the-watermark-for-good.md) does not change seed 18, since its faults recur.
