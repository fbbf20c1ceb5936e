# A lagging queue counted as a backfill, and its page was missed

- **Found by:** a model's independent test, pacing/04. It came with a2bec76.
- **Showed as:** One of two queues of a producer stalled for 100 s, while the other gained series. An alert on the delayed samples never paged.
- **Cause:** Late writes counted as a lagging queue only if they began at a scrape that was too small. The added series hid the missing ones.
- **Fix:** That condition is removed.
- **Test:** `TestLaggingShardIsReportedIfItsProducerGainsSeries`.
- **Cost:** A [recent backfill](backfill-holds-alerts.md) delays the alerts of its producer again. A missed page is worse.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
