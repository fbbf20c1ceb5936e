# A label change gives a pair both the old and the new series

- **Found by:** a model's independent test, agents/02.
- **Shows as:** a label changes between the scrapes of two healthy replicas. Until the second replica's next scrape, answers have both series, which can start a false alert or fail a join. If one replica never had one of the series (relabels/07), the overlap stays.
- **Cause:** the first replica's sample of the new series is saved at once, but its stale marker [waits for the other replica](pair-stale-markers.md), in case its scrape has failed.
- **Failed attempt:** a scrape that starts a series was taken to be successful, so its markers were saved at the next watermark. With two Prometheus servers that removed the overlap. But a failed scrape also starts a series, `ALERTS` of `up == 0`, so one replica's failure erased the other's recorded points for good (a model's independent tests, relabels/01 and relabels/02). With a lagging replica the overlap became permanent (relabels/03). It is undone: a lost value is worse than a temporary overlap (`TestMarkerOfAScrapeThatStartsASeriesWaitsForTheOtherSender`).
- **Rejected on paper:** holding the watermark for a pending marker stops it for a scrape interval. Saving every marker at once lets one replica's failed scrapes hide a series again.

## Mimir's election, for each source

Mimir has no such overlap, because it elects one replica for each tenant and value of `cluster`. The commit "Try an election of one replica for each source" put that election before the one of each series, with Mimir's failover of 30 s, in event time. The next commit removed it. It had three keys, and `TestCompareSourceElections` sent 40 scrapes of each replica. The cells are the saved values, and the final sum.

| Scenario | Right sum | Today | `cluster` | `cluster` and producer | Producer |
|---|---|---|---|---|---|
| b sees another label from its fifth scrape | 1 | 76, **2** | 40, 1 | 40, 1 | 40, 1 |
| The same without a label `cluster` | 1 | 76, **2** | 76, **2** | 76, **2** | 40, 1 |
| Two shards of one cluster, each with its pod as the replica | 2 | 80, 2 | **40, 1** | 80, 2 | 80, 2 |
| Two servers of one cluster scrape `localhost` | 2 | 80, 2 | **40, 1** | **40, 1** | **40, 1** |
| a cannot reach the target, and sends `up` of 0 | 1 | 40, 1 | **4, 0** | **4, 0** | **4, 0** |
| a stops | 1 | 40, 1 | **39**, 1 | **39**, 1 | **39**, 1 |
| a has a gap, and b's backlog arrives later | 1 | 39, 1 | **20**, 1 | **20**, 1 | **20**, 1 |

Every key fixes the first row, and loses acknowledged samples in ordinary use. With the last key, 35 tests of `internal/partition` failed too. The last two rows could be repaired by applying the lease only to series that its holder has never sent. The two before them cannot: in the fourth, the requests are those of a pair that has seen different labels from the start, and in the fifth the holder never sends a target that it could never reach. Mimir accepts those losses, and requires its users to declare each source.

**Not built:** treating a series as the standby of another if its sender has ended that one with a stale marker, in the same metric and producer, while the other replica goes on sending it. That would cover a reload of one replica, but not a restart, which sends no markers. It also drops samples that are saved today, on a guess.

## Why each series alone cannot decide

Each case is one sequence of requests with two explanations. In the first, the target changed a label, and one series is right. In the second, the replicas' configurations differ for a while, as during any rollout. Both series then exist, each with a replica that vouches for it, and hiding one would hide an acknowledged sample with no marker from that replica. `up` is 1 in both.

| Requests | The second explanation |
|---|---|
| a ends the old series and starts the new one. b's next scrape is not due | a has loaded a rule that drops one series and keeps another. b will go on sending the old one, so it must not end |
| a has only the old series, and b's first scrape only the new one. a's marker follows | They are two series. b drops the old one, and it ends just before a's next scrape |
| a has the new series for one scrape, in place of the old. b has the old one throughout | a had that rule for one scrape |

In the first case b's next scrape decides, and the history is then corrected from a's marker on. In the others no later request differs, so storing both replicas would not help: their union has both series too. Reading one replica at a time, for all series, avoids the overlap, but then loses the other series in the second explanation. A prototype of such a lease dropped all samples of one of two sites with equal `job` and `instance`.

`TestHistoryOfAPair` has all three cases. A model that did not write this proof checked it.
