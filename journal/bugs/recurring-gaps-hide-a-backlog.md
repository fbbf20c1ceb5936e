# An intermittent series made a lagging producer's alert resolve

- **Found by:** a model's independent test, delays/10.
- **How it showed:** Every fourth push had one more series. The sender was cut off for 70 s, and sent its backlog 20 s after its current samples. A firing alert ended falsely, in two of four runs. In one run, release f86673b had no false end, but did not send the backlog's page within 75 s.
- **Cause:** Since [a fix of late alerts](exporter-timestamps-delay-alerts.md), `getReportedCompleteTime` ignored every gap of a producer with recurring ones, also a long one.
- **Fix:** It ignores only gaps like those that have timed out: at most half as long again, and with no smaller scrape. A downtime of over a period and 20 s is not learned.
- **Test:** `TestRecurringGapsDoNotHideALargerGap`.
- **Cost:** A larger gap that is never filled delays that producer's alerts by up to 95 s, as for any other. 8 bytes per producer.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
