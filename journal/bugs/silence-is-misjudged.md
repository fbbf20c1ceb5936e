# A sender is taken for silent, and a producer that has left for a sender

Found by a model's independent test: 3,000 simulated histories with one delayed sender each, since one backlog protects the others. Release 67b4063 has all three bugs. The tests are in `internal/watermark/silence_test.go`.

## An outage just after a sender's own pause

- **Cause:** A sender counted as silent until it had delivered a tenth of its pause, so that one late scrape is no backlog. An outage in that time gave it no hold, and its whole backlog was refused.
- **Fix:** A second scrape that follows in order, within an interval, ends the silence.
- **Failed:** Doing so just after a fault too. Late scrapes of producers that had left then made the watermark 541 s old in one more of 200 histories.
- **Open:** An outage between its first and second scrape. Just after another fault, a sender still needs the tenth.

## An unordered backlog of infrequent scrapes

- **Cause:** A gap timed out after 95 s. At the clock's rate, a scrape of a 4-minute interval takes longer than that to arrive.
- **Fix:** The timeout is at least the interval plus 6 s. Of 300 such senders at 1.1 times the clock's rate, with two outages of 12 minutes, 25 lost samples, and now 8 do.
- **Open:** In the one remaining case that was traced, the sender's writes to older scrapes did not end its silence, so its hold ended 100 s after the outage.

## Late scrapes of producers that have left

**Open, and not traced.** With 200 seeds instead of 10, `TestShortFaultsDoNotHoldTheWatermarkForProducersThatHaveLeft` fails for 8, as with 67b4063. The watermark becomes 64 to 1,164 s old. For seed 71 that was 127 s, and is now 991 s.

4ee509f6 fixed seed 71 and the unordered backlogs. It was reverted with fc4ddf9f, because test/lifecycle [failed](upgrade-tests-failed-once.md) on the build that had both.
