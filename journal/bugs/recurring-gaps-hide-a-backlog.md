# An intermittent series makes a lagging producer's alert resolve

- **Found by:** a model's independent test, delays/10.
- **How it showed:** Every fourth push had one more series. The sender was cut off for 70 s, and sent its backlog 20 s after its current samples. A firing alert ended falsely, in two of four runs. In one run, release f86673b had no false end, but did not send the backlog's page within 75 s.
- **Cause:** From reading: since [a fix of late alerts](exporter-timestamps-delay-alerts.md), `getReportedCompleteTime` ignores every gap of a producer with recurring ones, also a long one.
- **Fix:** **Still open.** None was attempted. Undoing that fix would delay such producers' alerts by up to 95 s at all times. Ignoring only the gaps of the recurring length is left to try.
- **Test:** `delays/10` in test/known is the expected failure.
