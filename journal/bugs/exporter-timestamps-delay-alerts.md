# The alerts of a delayed cAdvisor target are late

- **Found by:** a model's independent test, upgrades/05.
- **Showed as:** An alert that fired after 587 s with no fault, although its samples were saved.
- **Cause:** The timestamps within one scrape count as scrapes of different sizes, so the producer always has gaps. Each scrape extended their timeouts.
- **Fix:** Partial: they [extend no timeout](minority-holds-watermark.md). **Still open:** the gaps remain, so a rule waits for their timeout of up to 95 s.
- **Test:** `TestDelayedScrapesWithSeveralTimestampsAreNoBacklog` in internal/watermark; the open part is `TestDeliveredScrapesWithSeveralTimestampsCountAsIncomplete` in test/known.
- **Cost:** Not measured.
