# Producers that have ended count as a punctual majority

- **Found by:** a model's independent test, collectors/04.
- **How it showed:** A service shrank from 50 pods to 2, with stale markers. The 2 were then 40 s late, and `absent()` fired falsely.
- **Cause:** The producers of a selector are cached for 5 to 10 minutes, or up to an hour if there are over 200. They are listed earlier only if an unlisted one is behind.
- **Failed attempts:** A small selector was listed again in each pane in which one of its producers was behind. That fixed this case, but [dropped the producers whose last scrape had failed](failed-scrape-hides-lagging-producers.md). The effect is the same, and one network fault can cause both the failed scrape and the lag, so it was undone. Listing large selectors too broke the bounds in `TestExpiredProducerSetIsListedAgainOnlyIfItCouldHoldAStep` and `TestAggregateWaitsForProducersThatHaveGainedASeriesOfALargeSelector`. A whole fix needs the partitions to report the producers that have ended.
- **Test:** `TestEndedProducersCountAsAMajority`, an expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

Series are counted in place of producers, and ended ones are not. The scenario "the series that remain after most have ended are awaited" in `internal/rules/alerting/testdata` replaces the expected failures above.
