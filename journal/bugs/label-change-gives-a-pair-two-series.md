# A label change gives a pair both the old and the new series

- **Found by:** a model's independent test, agents/02.
- **Shows as:** a label changes between the scrapes of two healthy replicas. Until the second replica's next scrape, answers have both series, which can start a false alert or fail a join. If one replica never had one of the series (relabels/07), the overlap stays.
- **Cause:** the first replica's sample of the new series is saved at once, but its stale marker [waits for the other replica](pair-stale-markers.md), in case its scrape has failed.
- **Failed attempt:** a scrape that starts a series was taken to be successful, so its markers were saved at the next watermark. With two Prometheus servers that removed the overlap. But a failed scrape also starts a series, `ALERTS` of `up == 0`, so one replica's failure erased the other's recorded points for good (a model's independent tests, relabels/01 and relabels/02). With a lagging replica the overlap became permanent (relabels/03). It is undone: a lost value is worse than a temporary overlap (`TestMarkerOfAScrapeThatStartsASeriesWaitsForTheOtherSender`).
- **Rejected on paper:** holding the watermark for a pending marker stops it for a scrape interval. Saving every marker at once lets one replica's failed scrapes hide a series again.
- **Open.** `TestLabelChangeBetweenTheScrapesOfAPairGivesTwoSeries` and `TestLabelChangeBeforeAReplicasFirstScrapeGivesTwoSeries` are expected failures.
