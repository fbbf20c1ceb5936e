# A standby's late write of inactive series got 503 on every retry

- **Found by:** a model's independent tests, registry/07 and registry/08.
- **Showed as:** a lagging replica sent 500 ended or paused series of a job with a limit of 2,000, and got 503 through every node.
- **Cause:** a leader admits the inactive series of a write in parts, until none is left. Deduplicated samples activated no series, so each round admitted the same part.
- **Fix:** a deduplicated value makes its series active, as a saved one does.
- **Test:** `TestDeduplicatedWriteOfEndedSeriesPassesTheQuota`.
- **Cost:** an ended series counts toward the limits for up to 3 minutes after a standby's late value. Speed is not measured.
