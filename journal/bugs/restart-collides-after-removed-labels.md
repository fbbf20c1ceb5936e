# A process whose removed label changed at a restart lost 5 minutes

- **Found by:** a model's independent test. No release has it: the fix for [merged OTLP streams](removed-labels-merge-otlp-streams.md) caused it.
- **Showed as:** a rule removed `otel_resource_hash`, so that a new `process.pid` would start no series. After a restart, 19 points of 15 s got `otlp-collision`.
- **Cause:** the removed labels were part of the fingerprint, and an ownership lasts a lookback past its last sample. A successor was treated as a concurrent stream.
- **Fix:** removed labels have [their own table of ownerships](removed-labels-split-a-pair.md), also outside a pair, and a write has the age of each such stream. A stream that started after the owner's last sample takes the series over. The former owner can still resend, and deliver samples up to the successor's first. It cannot take the series back within a lookback, so senders that move their start time with each point do not alternate.
- **What stays:** a point without a start time, and a successor that started before the owner's last sample, as in an overlapping rollout, are refused for a lookback, explicitly. They cannot be told from a concurrent stream at that moment.
- **Test:** `TestRestartedProcessContinuesASeriesWithRemovedLabels`.
- **Cost:** one more ownership for each affected series. A backup by samples omits it, so a restore does not tell such streams apart, as in bbeab1f.
