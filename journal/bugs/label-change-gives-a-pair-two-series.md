# A label change gave a pair both the old and the new series

- **Found by:** a model's independent test, agents/02. Its script is lost; it was reproduced from its description.
- **Showed as:** a label changed between the scrapes of two healthy replicas. Until the second replica's next scrape, answers had both series, which started a false alert and failed a join.
- **Cause:** the first replica's sample of the new series was saved at once, but its stale marker [waited for the other replica](pair-stale-markers.md), in case its scrape had failed.
- **Fix:** a scrape that starts or resumes a series has not failed. Each partition remembers the newest such timestamp of each producer and sender for a minute, and saves that sender's markers with that timestamp when the watermark next advances.
- **Rejected on paper:** holding the watermark for a pending marker stops it for a scrape interval. Saving every marker at once lets one replica's failed scrapes hide a series again.
- **Still open:** a replica that never had the old series sends no marker, so the overlap stays (`TestLabelChangeBeforeAReplicasFirstScrapeGivesTwoSeries`). The marker also still waits if the new series has the exporter's own timestamp, or is in another partition because it has no `instance`; that is from reading the code.
- **Test:** `TestMarkerOfAScrapeThatStartsASeriesWaitsForNoSender`. In one run of 4 minutes, two Prometheus servers scraped 480 series whose label changed every 45 s. Without the fix all 14 answers had 18 to 86 doubled series, and with it none. `ALERTS` had 1,032 false samples without it, and 18 with it, all in the first two steps.
- **Cost:** a map entry for each producer and sender with new series, and a lookup for each pending marker at each watermark. Speed is not measured. If only one replica loses a series while it starts another of that producer, as a rule group can, the series is hidden until the other's next sample.
