# A label change gives a pair both the old and the new series (a limit)

- **Found by:** a model's independent test, agents/02.
- **Shows as:** a label changes between the scrapes of two healthy replicas. Until the second replica's next scrape, answers have both series, which can start a false alert or fail a join. If one replica never had one of the series (relabels/07), the overlap stays.
- **Cause:** the first replica's sample of the new series is saved at once, but its stale marker [waits for the other replica](pair-stale-markers.md), in case its scrape has failed.
- **Failed attempt:** a scrape that starts a series was taken to be successful, so its markers were saved at the next watermark. With two Prometheus servers that removed the overlap. But a failed scrape also starts a series, `ALERTS` of `up == 0`, so one replica's failure erased the other's recorded points for good (a model's independent tests, relabels/01 and relabels/02). With a lagging replica the overlap became permanent (relabels/03). It is undone: a lost value is worse than a temporary overlap (`TestMarkerOfAScrapeThatStartsASeriesWaitsForTheOtherSender`).
- **Rejected on paper:** holding the watermark for a pending marker stops it for a scrape interval. Saving every marker at once lets one replica's failed scrapes hide a series again.

## Proof of the limit

Each case is one sequence of requests with two explanations. In the first, the target changed a label, and one series is right. In the second, the replicas' configurations differ for a while, as during any rollout. Both series then exist, each with a replica that vouches for it, and hiding one would hide an acknowledged sample with no marker from that replica. `up` is 1 in both.

| Requests | The second explanation |
|---|---|
| a ends the old series and starts the new one. b's next scrape is not due | a has loaded a rule that drops one series and keeps another. b will go on sending the old one, so it must not end |
| a has only the old series, and b's first scrape only the new one. a's marker follows | They are two series. b drops the old one, and it ends just before a's next scrape |
| a has the new series for one scrape, in place of the old. b has the old one throughout | a had that rule for one scrape |

In the first case b's next scrape decides, and the history is then corrected from a's marker on. In the others no later request differs, so storing both replicas would not help: their union has both series too. Reading one replica at a time, for all series, avoids the overlap, but then loses the other series in the second explanation. A prototype of such a lease dropped all samples of one of two sites with equal `job` and `instance`.

`TestHistoryOfAPair` has all three cases. A model that did not write this proof checked it.
