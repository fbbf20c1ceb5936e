# Sparse series delay the page of their sum (open)

- **Found by:** a model's independent test.
- **How it showed:** One service exported OTLP deltas every 10 s, only for the routes that had an error. Each of 40 routes had one in 20% of the exports. With no fault and no late sample, `sum(sum_over_time(errors_total[1m])) > 500` had not paged 340 s after it became true. A2 allows silent inputs 90 s.
- **Cause:** The distances of such a series are multiples of the export interval, so each idle time looks like lost scrapes. When the series returns, its open gap becomes a hole, and `setTimers` in `internal/rules/waiting` starts another 90 s, since a backlog can follow. It also restarts the timeout of the other series with the same `Due`, and of a gap whose predicted `Due` has moved, as happens before a series has nine samples. Among many series, some timeout is always running, until the step leaves the lateness window.
- **Test:** "known bug: sparse series that return one after another hold the start of their sum for over 90 s" in `internal/rules/alerting/testdata/known.txt`. Its page is 315 s late, and 75 s if the series do not return.
- **Workaround:** Export the deltas of 0 too.

## Failed attempts

Each was measured with generated scenarios: 40 series that have a sample in 20% of the steps of 15 s, and four seeds for each length of history. The table has the delay of the page.

| On a return with a current sample, without a fault | 30 minutes of history | 3 minutes | Other effects |
|---|---|---|---|
| Unchanged | 615 s | 405 to 615 s | |
| The series that remain in the open gap keep its timeout | 615 s | 405 to 615 s | None. The new holes alone hold the step |
| So does the hole, if that timeout has passed | 150 to 345 s | 405 to 615 s | A false end and a false start |
| So does the hole, always | 90 to 180 s | 405 to 615 s | The same, and two existing scenarios fail |

The false notifications are those of a sender that is silent for 135 s, and then delivers current samples before its backlog. Until the backlog arrives, it looks like a sparse series. No scenario covered that, so `waiting.txt` now has two: "a silent series that returns before its backlog ...". None of the attempts was kept.

**Not tried:** treating the series of a delta metric as complete wherever a later export of their producer is saved, or giving `sum_over_time` of a monotonic delta the bounds that `rate` has. Both need the kind of the metric in the gap reports.
