# The alerts of a delayed cAdvisor target are late

- **Found by:** a model's independent test, upgrades/05.
- **Showed as:** An alert that fired after 587 s with no fault, although its samples were saved.
- **Cause:** The timestamps within one scrape count as scrapes of different sizes, so the producer always has gaps. Each scrape extended their timeouts.
- **Fix:** They [extend no timeout](slow-producer-holds-watermark.md). And once four gaps of a producer have timed out, each within 2 minutes of the last, its gaps no longer delay its alerts. Counting timeouts against contiguous scrapes did not work: most of these scrapes are contiguous.
- **Test:** `TestDelayedScrapesWithSeveralTimestampsAreNoBacklog`, `TestDeliveredScrapesWithSeveralTimestampsAreComplete`.
- **Cost:** Such a producer's alerts still wait for its gaps, for up to 95 s each, until the first have timed out, for 100 s after a fault, and for 10 minutes after an outage. The count is not in checkpoints.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
