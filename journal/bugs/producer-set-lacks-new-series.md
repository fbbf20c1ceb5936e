# An aggregate ignored lagging producers that had just gained its series

- **Found by:** a model's independent test, steps/02.
- **How it showed:** Four of five hosts got their first error counter, and then were 60 s late. The alert resolved, and fired again.
- **Cause:** A selector's producers were cached for 5 to 10 minutes, and only newer producers were looked up. The first fix covered only selectors of up to 1,000 series.
- **Fix:** The unlisted producers that lag are looked up whenever a rule could wait for them, by matchers on `instance` or by listing the selector, whichever is cheaper. The second fix looked each up only once per lag if a large selector had over 200 of them, and so missed those that gained their first series while already behind. That exception is gone.
- **Test:** `TestAggregateWaitsForProducersThatHaveGainedItsSeries`, `TestAggregateWaitsForProducersThatHaveGainedASeriesOfALargeSelector`, `TestAggregateWaitsForProducersThatGainASeriesOfALargeSelectorWhileBehind`, `TestAggregateWaitsForAMinorityThatHasGainedItsSeries`.
- **Cost:** Up to one more query per selector and pane while producers lag. One node had 12,000 hosts of 60 series, 150 rules and 5% reordered scrapes; each build ran once for 3 minutes, beside the other, on a loaded machine. With the large selectors, producer lists took 8.6 s in place of 4.7, the node 52 s of CPU in place of 49, and a step's mean delay was 0.40 s in place of 0.31. That was with the exception. Without it, a pane of one rule over 20,000 series took 77 to 82 ms in place of 65 to 72 while 5,000 other producers lagged steadily, in three alternating runs of the unit tests' fixture.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
