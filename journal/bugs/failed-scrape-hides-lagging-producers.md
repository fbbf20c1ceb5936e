# No rule waits for lagging producers whose last scrape failed

- **Found by:** a model's independent test, recounts/03.
- **How it showed:** One scrape of 3 targets failed, and their sender then delayed the next ones for 70 s. `absent_over_time` fired, although the saved samples had no such gap.
- **Cause:** Instant queries list the producers of a selector, and omit series that end in a stale marker. A [fix for ended producers](ended-producers-count-as-majority.md) discarded the cached list as soon as one of them lagged, which was a regression.
- **Fix:** That fix is undone. **Still open**, as before it: a list that is first made or renewed during the lag omits those producers.
- **Not tried:** Listing with a range selector, which reads every sample of the window.
- **Test:** `TestListedProducersAreAwaitedAfterAFailedScrape`; `TestUnlistedProducersAreNotAwaitedAfterAFailedScrape` is the expected failure.
- **Cost:** Ended producers count as a majority again.

## Closed by [recomputed alerts](../recomputed-alerts.md)

The series that a failed scrape has ended are overdue while their producer's `up` is 0 and overdue. The scenario "a producer that lags after a failed scrape is awaited" in `internal/rules/alerting/testdata` replaces both tests above.
