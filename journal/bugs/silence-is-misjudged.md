# A sender is taken for silent, and a producer that has left for a sender (partly open)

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

- **Second fix (commit b0d2cd10, since replaced):** the last option. It refused a sender whose every retry in those 100 s met another fault, and the test of leaving producers had to allow 130 s.
- **Wrong guess:** that the two histories are equal in those seeds. A sender that has paused delivers nothing, whereas the older scrapes of a producer that has left keep arriving. `lastHeard` shows which, and was in checkpoints already.
- **Third fix:** `resumption.go`. If nothing has arrived since the first 100 s of a silence, the next scrape in order ends it, and the sender has the protection of any other. The separate hold and its confirmation are deleted, and the test allows a minute again.

| Option | Seeds over a minute | Refuses after a pause |
|---|---|---|
| No protection | 19 | If any fault follows the first scrape |
| One time to return | 40 | If retries meet faults for 100 s |
| A pause, measured by `heardAt` alone. Credit for gaps moves that | 36 | After 9 minutes, as for any sender |
| A pause, with older writes in its first 100 s (chosen) | 25 | The same |
| The same with 30 s | 21 | Also if one of vmagent's workers ends its backoff after the others |

- **Wrong at first:** the 9 minutes counted from the start of the pause if the fault preceded the next barrier, which left 400 s.
- **Tests:** `TestResumedSenderIsAwaitedThroughRecurringFaults`, and the two of the [limits](#limits) below.

### Faults after the resumption

`TestFaultsAfterAPauseRefuseNoFurtherBacklog` runs a random sender that pauses for 1 to 8 minutes, with and without faults after its first writes. With 4,000 seeds, release bbeab1f refuses 241 only because of the faults, and 3 are left. The rows count all refusals of an earlier form of that generator, of which about 20 need no fault.

| Change | Refused of 4,000 | Old watermarks of 600 |
|---|---|---|
| Release bbeab1f | 264 | 40 |
| The third fix | 256 | 25 |
| The 9 minutes start at its last write, not at the faults of its pause (`isRetrying`) | 244 | 25 |
| Failed: every silent producer keeps its gaps for 9 minutes instead of 270 s | 33 | 346 |
| Only one that has written nothing since its newest scrape does | 55 | 25 |
| If its first write is an older one, it has an interval for the next | 33 | 25 |
| The gap of a long pause starts an interval after its last scrape | 22 | 25 |

- **Failed:** the last change for a producer that is minutes behind, which aged the watermark in seed 545 of `TestRandomHistoriesMeetTheContract`.
- **Left:** three seeds with an interval of 2 minutes. They have separate causes, each in a timeout that other tests bound from above:

| Seed | Order | Cause |
|---|---|---|
| 518 | Random | Its writes fill only later gaps for 188 s. The oldest [times out](../../docs/epochs.md#faults-and-backlogs), since faults renew it only in a confirmed catch-up |
| 2436 | Newest first | It sends a scrape after 448 s, and the next retries meet faults. Its gap times out 10 s before the first write into it |
| 3241 | Random | It is a minute behind, and returns after 550 s. Its gap is closed at once, since the scrape before it has left the window. An outage follows 15 s later |

## An unordered backlog of infrequent scrapes

- **Cause:** A gap timed out after 95 s. At the clock's rate, a scrape of a 4-minute interval takes longer than that to arrive.
- **Fix:** The timeout is at least the interval plus 6 s. Of 300 such senders at 1.1 times the clock's rate, with two outages of 12 minutes, 25 lost samples, and then 8 did.
- **Second cause:** `isOnSchedule` got the time between two scrapes' arrivals after it was clamped to `maxInterval`, 5 minutes. That is within a third of a 4-minute interval, so the first scrape after a long outage was on schedule. Its missing part was debited, and the next writes to older scrapes did not end the silence.
- **Second fix:** It gets the actual time. Of 1,000 such senders 19 lost samples, and of 1,000 with other intervals (230 to 300 s), rates and backoffs, 7. Now none does.

## Late scrapes of producers that have left

With 200 seeds instead of 10, `TestShortFaultsDoNotHoldTheWatermarkForProducersThatHaveLeft` failed for 8 with 67b4063. The watermark became 64 to 1,164 s old.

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

## Limits

A producer's newest scrape is at t. At t + 560 s the next one arrives, and from then on the cluster is down for 3 s in every 34 s. A connection that fails leaves no trace in it.

| | First history | Second history |
|---|---|---|
| The producer | Its sender has paused and resumed. Every retry for 8 minutes meets an outage, and the next succeeds | It has left, and that scrape was late |
| Demands | A watermark of at most t + 610 s until then, since a sender within the lateness window may catch up | A watermark at most 30 s old, since no sender has a backlog |

The inputs of the cluster are equal for those 8 minutes, and the demands conflict from t + 640 s on. So every system refuses the first or ages the watermark in the second, to 430 s. That holds whatever both have delivered before t + 560 s, so a system can only choose by that prefix:

- **Nothing arrived in the silence.** Prometheus and vmagent pause like that, so panedb waits, for up to 9 minutes. `TestLateScrapeAfterAPauseHoldsTheWatermarkThroughRecurringFaults`.
- **Older scrapes kept arriving, too few to be a backlog.** The sender could write, and did not send the next scrape. panedb waits only once it has continued. `TestLateScrapeAmongOlderOnesHoldsNoWatermark`. Release 0.7.0 chose the other way for 100 s: it accepts that test's sender, and its watermark becomes 114 s old for the producer that has left.

A model that did not write this proof checked it. It had demanded an age of a minute, which is the bound of a test, and does not conflict with the retry after 89 s of the second case.

### What the proof does not cover

It shows that some wait is needed after such a scrape, not that every old watermark is. With `-seeds 3000`, seed 638 of `TestRandomHistoriesMeetTheContract` reaches 95 s instead of 30, and seed 35 of `TestShortFaultsDoNotHoldTheWatermarkForSendersThatHaveDelivered` (late scrapes, 7 minutes behind) 142 s instead of 120. Both are equal in release 0.7.0, and neither was traced.

`measureAgeWithLeavingProducers` exceeds a minute in 25 of 600 seeds (60 to 554 s). Seeds 29 and 53 were holds of the second fix, and pass now. Twelve were traced, to the second history of this or [other limits](../watermark-limits.md#the-watermark-is-old):

| Seeds | The producer | Its writes equal those of |
|---|---|---|
| 63, 162, 197, 322, 430 | Stops while faults recur, and is awaited for 9 minutes of serving time. Outages and its last gap take that past the window. Three return with a gap | A sender whose retries meet the faults, and that then sends its newest scrapes first |
| 148, 207, 595 | Returns with a gap that reaches the end of the window, and a fault follows | A sender that delivers its backlog newest first |
| 71, 156 | Has expired, and a late scrape adds it again just before a fault | A sender that resumes at the end of the window |
| 113, 517 | Delivers no late scrape for over 90 s, and then the next in order | The first history above |
