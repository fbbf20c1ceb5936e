# A standby's late write of inactive series got 503 on every retry

- **Found by:** a model's independent tests, registry/07, registry/08 and changes/05.
- **Showed as:** a lagging replica sent 500 ended or paused series of a job with a limit of 2,000, and got 503 through every node.
- **Cause:** a leader admits the inactive series of a write in parts, until none is left. Deduplicated samples activated no series, so each round admitted the same part.
- **Fix:** a deduplicated value makes its series active, as a saved one does. At first a deduplicated stale marker did not undo that, so a standby's backlog revived ended series, and the other replica's new ones were refused (changes/05). It now does, if the series has ended.
- **Test:** `TestDeduplicatedWriteOfEndedSeriesPassesTheQuota`, `TestBacklogOfAStandbyLeavesAnEndedSeriesInactive`.
- **Cost:** an ended series counts toward the limits from a standby's late value until its stale marker, or for up to 3 minutes. Speed is not measured.
