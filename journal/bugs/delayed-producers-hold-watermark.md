# Delayed producers kept the watermark minutes old

- **Found by:** a model's independent tests, record/12, record/13 and connectors/01.
- **Showed as:** Refused instant queries in a healthy cluster: after an outage with mostly delayed exporters, when the fleet stalled beside one, and with vmalert writing its results back.
- **Cause:** The watermark followed the median of the active producers, whether or not they had a backlog to finish. A ruler's timestamps are the watermark itself.
- **Fix:** A producer whose last scrape arrived late, or whose delay has been constant for 90 s, holds a pane for at most 10 s.
  - Rejected: not waiting for it at all, which keeps it late; and the 30 s of `isSteady`, which also fit a fleet that overload slows by a quarter.
- **Test:** `freshness_test.go` in internal/watermark.
- **Cost:** The samples of a fleet with a constant delay over 10 s are late, and so correct answers instead of preceding them. Not measured.
