# A sender is taken for silent, and a producer that has left for a sender

Found by a model's independent test: 3,000 simulated histories with one delayed sender each, since one backlog protects the others. Release 67b4063 has all three bugs. The tests are in `internal/watermark/silence_test.go`.

## An outage just after a sender's own pause

- **Cause:** A sender counted as silent until it had delivered a tenth of its pause, so that one late scrape is no backlog. An outage in that time gave it no hold, and its whole backlog was refused.
- **Fix:** A second scrape that follows in order, within an interval, ends the silence.
- **Failed:** Doing so just after a fault too. Late scrapes of producers that had left then made the watermark 541 s old in one more of 200 histories.
- **Open:** An outage between its first and second scrape. Just after another fault, a sender still needs the tenth.

## An unordered backlog of infrequent scrapes

- **Cause:** A gap timed out after 95 s. At the clock's rate, a scrape of a 4-minute interval takes longer than that to arrive.
- **Fix:** The timeout is at least the interval plus 6 s. Of 300 such senders at 1.1 times the clock's rate, with two outages of 12 minutes, 25 lost samples, and then 8 did.
- **Second cause:** `isOnSchedule` got the time between two scrapes' arrivals after it was clamped to `maxInterval`, 5 minutes. That is within a third of a 4-minute interval, so the first scrape after a long outage was on schedule. Its missing part was debited, and the next writes to older scrapes did not end the silence.
- **Second fix:** It gets the actual time. Of 1,000 such senders 19 lost samples, and of 1,000 with other intervals (230 to 300 s), rates and backoffs, 7. Now none does.

## Late scrapes of producers that have left

**Open.** With 200 seeds instead of 10, `TestShortFaultsDoNotHoldTheWatermarkForProducersThatHaveLeft` fails for 8, as with 67b4063. The watermark becomes 64 to 1,164 s old.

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

### What remains

- **Seed 156, 552 s:** One late scrape adds an expired producer again, without its silence. A fault follows within 100 s, and recurring faults await it for 9 minutes. Until then it equals a sender that has resumed with one scrape, so this and the first open bug need opposite decisions on the same writes.
- **Seeds 63, 148 and 167, up to 1,164 s:** No catch-up is confirmed. The producer is current again, and the gap of its absence is part of a fault's backlog. What keeps renewing that gap for seed 167 was not traced; the credit of late scrapes is the likely cause.
