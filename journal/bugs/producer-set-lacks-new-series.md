# An aggregate ignored lagging producers that had just gained its series

- **Found by:** a model's independent test, steps/02.
- **How it showed:** Four of five hosts got their first error counter, and then were 60 s late. The alert resolved, and fired again.
- **Cause:** A selector's producers were cached for 5 to 10 minutes, and only newer producers were looked up.
- **Fix:** A selector of up to 1,000 series is listed again whenever the unlisted producers that lag could change its wait. **Still open:** a larger one is listed again only for new producers.
- **Test:** `TestAggregateWaitsForProducersThatHaveGainedItsSeries`.
- **Cost:** Up to one more query per small selector and pane while producers lag; CPU was not measured.
