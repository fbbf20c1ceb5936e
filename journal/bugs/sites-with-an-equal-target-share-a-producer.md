# Two sites with an equal `job` and `instance` hide each other's lag

**Found by** a model's independent test, collectors/03.

**Symptom.** Two senders differ only in an external label. One cannot deliver for 75 s. Every sample is saved, but its firing alert resolves and starts again.

**Cause.** Both are one producer, whose newest scrape is current, so `updateProducers` opens no backlog. Its half-sized scrapes are a gap that times out after 10 s, and no step waits for it.

**Attempts.** Opening a backlog for every gap of a periodic producer fails `TestSeveralScrapePathsAreNotLagging`: healthy producers whose scrapes vary in size then lag. Sample counts do not tell the two apart. A producer that includes external labels would, but remote write does not mark them, and stored state would change; that was not tried.

**Test.** A script, since removed, was its expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

Alerts wait for series, whatever their producer. The scenario "two sites with one target" in `internal/rules/alerting/testdata` replaces the expected failures above.
