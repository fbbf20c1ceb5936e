# A backlog that arrived series by series, or slowly, timed out

- **Found by:** a model's independent test, record/10; a developer's reading, KB14.
- **Showed as:** `sample-too-late` 100 s after the recovery, while the backlog was still arriving.
- **Cause:** A write extended the timeouts only if its scrape had been quiet for 5 s, and by one period, which a backlog slower than the clock uses up. A sender that gained under a minute per lateness window was abandoned.
- **Fix:** Each write counts with its share of a scrape. Consecutive writes into a gap of over eight scrapes count exponentially, because ordinary late scrapes leave no such gap. A gain of 5 s suffices.
  - Failed: restarting the timeouts at every write into the oldest long gap. Backlogs have several gaps, and one late scrape beside a long silence would add 95 s to a recovery.
  - **Still open:** random order at under the clock's rate. Its last part is the same trace as a producer with that share of late scrapes, for which the watermark must be current within 180 s. The same holds for a slow backlog of many short gaps. A series that began during the fault leaves no gap, and has only the 100 s (`TestBacklogOfASeriesThatBeganDuringAnOutageIsRefused`).
- **Test:** `TestBacklogSlowerThanTheClockIsAccepted` in internal/watermark; the open part is `TestSlowBacklogInRandomOrderIsRefused` in test/known.
- **Cost:** The watermark waits for as long as such a backlog arrives.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
