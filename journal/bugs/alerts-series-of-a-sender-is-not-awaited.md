# The ALERTS series of a sender were not awaited

- **Found by:** a model's independent test.
- **How it showed:** `absent_over_time(ALERTS{alertname="Watchdog"}[30s])`, over the series that a remote Prometheus writes, paged at once when that sender paused for a minute.
- **Cause:** Every gap of a selector with the name `ALERTS` counted as timed out, because the markers of the local rules say when to wait.
- **Fix:** That applies only if a rule of the set can have a matching alert. If one can, the start [waits for the gap](deferred-alert-leaves-alerts-series.md), for up to the lateness window.
- **Test:** "the ALERTS of a sender are awaited like its other series" in `internal/rules/alerting/testdata/readers.txt`.
- **What remains:** A model's independent test of this fix forwarded a Watchdog from a Prometheus that then died, beside a local rule of that name. The page of `absent_over_time` waited for the lateness window (A2). A gap does not say whether a rule or a sender wrote its series. The fix stays, since without it every pause of such a sender pages, and so does `unless ALERTS` beside a dead host. `known.txt` has the expected failure.
