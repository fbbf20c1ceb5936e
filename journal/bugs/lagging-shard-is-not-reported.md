# A shard that was still sending its backlog counted as current

- **Found by:** `TestFaultsChangeNoNotification -fault-seeds 400`, in which 9 seeds failed.
- **How it showed:** Over 90 s after a fault, one queue of a sender was current and another was not. Alerts of that producer started late, or resolved falsely.
- **Causes:** Only gaps showed a backlog. They end with the fault, and a new producer has none. With more seeds, two rarer causes showed. The producers of a selector were listed before the retries, and lacked those that began during the fault. And a producer that was first reported during the retries counted as decided through the watermark, although no step had run.
- **Fix:** Consecutive writes to older scrapes that gain 20 s on the clock are a lagging queue, with or without a fault, unless they [begin over 10 minutes back](backfill-holds-alerts.md). Producers are listed again after the retries, and only steps that may have run count as decided. All of 4,000 seeds pass.
- **Failed attempt:** Extending the producer's backlog while its lag shrinks left 4 of 400 seeds, and made producers with several scrape paths lag.
- **Test:** `TestLaggingShardIsReportedUntilItIsCurrent`, `TestOldTimestampsAndLateScrapesAreNoLaggingShard`, `TestProducerThatBeganDuringAFaultIsAwaitedLater`, `TestLagThatAppearsDuringTheRetriesDefersEveryHeldStep`.
- **Cost:** 24 bytes per producer, and about 80 more while it writes older scrapes. One more listing per selector after a fault. A queue that leaves no open gap is not noticed until it has gained 20 s.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
