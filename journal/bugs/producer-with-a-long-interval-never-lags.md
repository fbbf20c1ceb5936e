# A producer with an interval over 5 minutes never lags

**Found by** a model's independent test, collectors/09.

**Symptom.** A producer sends every 6 minutes. One scrape is 75 s late, and its alert resolves and starts again.

**Cause.** `learnInterval` ignores gaps over `maxInterval`, so no further scrape is expected.

**Attempts.** Learning gaps of up to 10 minutes lists that producer as behind, but the interval also sets how long a producer holds the watermark. One with an interval of 10 minutes that ended after a smaller scrape then held it 45 s behind the clock, and before not at all. Longer intervals would still be missed, since a producer is tracked for 10 minutes.

**Test.** `TestProducerWithALongIntervalNeverLags` in `internal/watermark`, an expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

Alerts no longer read the producers' progress. Each series predicts its next sample from its own intervals. The scenario "a sparse series is awaited" in `internal/rules/alerting/testdata` replaces the expected failures above.
