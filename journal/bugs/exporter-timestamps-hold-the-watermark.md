# An exporter's own timestamps stopped the watermark under recurring faults

- **Found by:** a model's independent test. One target is scraped every 30 s, and 20 of its 23 series have timestamps up to 15 s before the scrape, as cAdvisor's do. One node of three is down for 5 s in every 55 s.
- **How it showed:** after 10 minutes the watermark stood for as long as the faults recurred, although every sample was delivered at once.
- **Wrong guess:** that [the fix for mixed delays](mixed-delays-hold-the-watermark.md) covers it. A simulation still reached 1,197 s.
- **Cause:** the tracker takes each timestamp for a scrape, so it saw a period of 15 s and gaps in every scrape. After each fault, the ordinary 30 s until the next scrape counted as a sender's backoff, and were restored to every gap. The first series of each scrape looked like a backlog that arrives series by series, and restored more. So no gap timed out.
- **Fix:** `getTimestampSpread` in `internal/watermark/backlog.go`. A producer whose timestamps come in clusters has 20 s more before it counts as silent, and its current writes earn no credit.
- **Failed:** applying that to every producer with uneven timestamps. Four more of 1,000 gateways lost a sample, and one of 1,000 senders after a pause.
- **Measured:** with intervals of 15 and 30 s and 30 faults, the oldest watermark fell from up to 1,202 s to 25 s. With an interval of 60 s and a fault every 29 s, one of 12 seeds still reached 165 s. Of 1,000 such exporters under random faults, the same 2 lose a sample before and after.
- **Test:** `TestRecurringFaultsDoNotHoldTheWatermarkForExporterTimestamps`.
- **Cost:** a backoff of such a producer that exceeds its period by under 26 s counts toward the timeout of its gaps.
