# Producers that had ended counted as a punctual majority

- **Found by:** a model's independent test, collectors/04.
- **How it showed:** A service shrank from 30 pods to 2, with stale markers. The 2 were then 40 s late, and `absent()` fired falsely.
- **Cause:** The producers of a selector were cached for 5 to 10 minutes, and listed earlier only if an unlisted one was behind.
- **Fix:** An aggregate's selector is listed again in each pane in which one of its producers is behind. With over 1,000 series or over 200 producers, that takes a lag that the rule would not tolerate in a minority. **Still open:** a selector with both keeps its list, for up to an hour.
- **Failed attempt:** Listing more of the large selectors broke the bounds on listings in `TestExpiredProducerSetIsListedAgainOnlyIfItCouldHoldAStep` and `TestAggregateWaitsForProducersThatHaveGainedASeriesOfALargeSelector`. A large fleet always has a lagging producer, so it would be listed in every pane. A whole fix needs the partitions to report the producers that have ended.
- **Test:** `TestEndedProducersAreNoMajority`; `TestEndedProducersOfALargeSelectorAreAMajority` is the expected failure.
- **Cost:** Up to one more query in each pane for each such selector.
