# An outage or a lag resolves the alert of a sparse series (open)

- **Found by:** a model's independent test.
- **How it showed:** An OTLP delta series had a point every 4 minutes, and then one in each export of 10 s, which started `sum_over_time(errors_total[1m]) > 50`. The node was down for 45 s, and the sender retried 30 s after its return. The alert resolved, and started again with the backlog (A1, A2).
- **Cause:** `findInterval` in `internal/operator/inputs` predicts the next sample from the last nine, so it still gave 4 minutes. The series was not overdue when its window became empty. A lag of the sender has the same effect. A better prediction does not suffice: the first sample of the incident starts the alert, and the timestamps up to it are those of one more isolated error.
- **Test:** The two scenarios "known bug: ... resolves the alert of a sparse series that has just become dense" in `internal/rules/alerting/testdata/known.txt`.
- **Workaround:** Export the deltas of 0 too.

## Failed attempts

1. Every end waits for 90 s after an outage of over 30 s, as aggregates do.
2. The same, but only while some series of the selector is awaited.

Both fixed the scenario with the outage and passed all existing ones. Neither fixed the lag, and both delayed the true end of a current host's alert by 75 s, which breaks A4 for ordinary scraped series. They were not kept. `faults.txt` now has that case: "after an outage, the end of a current host's alert does not wait for another host".

**Not tried:** counting a series whose interval exceeds the rule's window as overdue while the other series of its producer are, as is done for [ended series](returning-series-is-not-awaited.md). The gap reports do not list a series that is not overdue, so that changes what nodes exchange.
