# A request with only a stale marker signs off a live producer

- **Found by:** a model's independent test, recounts/04.
- **How it showed:** One series of an OTLP target ended. Its marker arrived alone, and the rest of that scrape 70 s later. The target's firing alert ended and started again.
- **Cause:** A producer signs off if its newest scrape holds only stale markers, however few. For OTLP this is a regression of [writing no `target_info` beside markers](otlp-target-never-signs-off.md); remote write has never had such a sample.
- **Why that fix stays:** Without it, every removed target's alerts kept firing, with no fault. This bug needs a request boundary just after a scrape's leading markers, and a stall at that boundary.
- **Failed attempt:** Requiring as many markers as the previous scrape had values fixed this case, but removed targets again never signed off: `target_info` gets no marker. A fraction cannot separate the cases, since a removed target with one series ends 1 of 2.
- **Test:** `TestOneStaleMarkerSignsOffALiveProducer` in `internal/watermark`, an expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

For alerts, a stale marker ends only its own series. The scenario "a stale marker ends only its own series" in `internal/rules/alerting/testdata` replaces the expected failures above.
