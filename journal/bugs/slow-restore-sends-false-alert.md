# A restore over a slow link sends a false alert

- **Found by:** a model's independent test, merges/02.
- **Showed as:** With 200,000 recorded series at 20 Mbit/s, Alertmanager got an alert whose condition holds at no step.
- **Cause:** The newest recorded points are sent before the newest raw samples, and their first page starts the watermark.
- **Not fixed.** Nothing was tried. Another order would not suffice, since any first page starts the watermark.
- **Test:** `merges/02` in test/known is the expected failure.

## Closed by [recomputed alerts](../recomputed-alerts.md)

Every alert that reads samples waits while a restore runs. The scenario "a restore holds every start" in `internal/rules/alerting/testdata` replaces the expected failures above.
