# An exporter's own timestamps stopped the watermark under recurring faults

- **Found by:** a model's independent test. One target is scraped every 30 s, and 20 of its 23 series have timestamps up to 15 s before the scrape, as cAdvisor's do. One node of three is down for 5 s in every 55 s.
- **How it showed:** after 10 minutes the watermark stood for as long as the faults recurred, although every sample was delivered at once.
- **Wrong guess:** that [the fix for mixed delays](mixed-delays-hold-the-watermark.md) covers it. A simulation still reached 1,197 s.
- **Cause:** the tracker takes each timestamp for a scrape, so it saw a period of 15 s and gaps in every scrape. After each fault, the ordinary 30 s until the next scrape counted as a sender's backoff, and were restored to every gap. The first series of each scrape looked like a backlog that arrives series by series, and restored more. So no gap timed out.
- **Fix:** `getTimestampSpread` in `internal/watermark/backlog.go`. The current writes of a producer whose timestamps come in clusters earn no credit.
- **Undone:** the first fix also gave it 20 s more before it counted as silent. 1,000 histories with up to three faults showed no harm, but a model's independent test suspected a backoff of 30 s under a fault every 40 s. Simulated, 53 of 160 such backlogs were refused, and none without that part.
- **Failed:** applying the first fix to every producer with uneven timestamps. Four more of 1,000 gateways lost a sample, and one of 1,000 senders after a pause.
- **Measured:** with intervals of 15 and 30 s and a fault about every 56 s, the watermark stays within 30 s; it had reached 1,202 s. Of 1,000 such exporters under random faults, the same 2 lose a sample before and after.
- **Tests:** `TestRecurringFaultsDoNotHoldTheWatermarkForExporterTimestamps`, `TestBacklogOfAnExporterWithItsOwnTimestampsIsAcceptedDuringRecurringFaults`.

## Faults as frequent as its scrapes

- **Cause:** the wait for its first scrape after each fault still counted as a backoff. Of 500 simulated exporters under 30 faults, 122 stopped the watermark for over 5 minutes.
- **Fix:** `cadence.go` measures the pause between a producer's writes, and the samples between two pauses, while there is no fault. A silence of the usual length is a backoff only if samples of the last three scrapes are missing. One of the 500 is left.
- **Failed:** the pause alone, which is the undone fix again: 43 of 300 growing backlogs were refused, instead of 9. Comparing the size of the last burst of writes, since a fault splits a burst. Looking for a long gap, since part of a scrape hides it.
- **Test:** `TestFaultsAsFrequentAsItsScrapesDoNotHoldTheWatermarkForAnExporter`.
