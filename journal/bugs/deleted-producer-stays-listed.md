# A deleted producer stayed in the list of lagging ones

- **Found by:** reading the code, for what still serves deleted labels after a 204.
- **Showed as:** After the deletion of all series of a stopped host, `/api/v1/status/lagging_producers` and the Producers page named its `job` and `instance` for a day.
- **Cause:** The tracker keeps the ID of one series for each silent producer, and the index keeps the labels of deleted series.
- **Fix:** A producer is omitted once none of its series has a sample, unless the watermark is waiting for it. Its one known series decides most cases without a search. The counts still include it.
- **Test:** `TestLaggingProducerIsListedUntilAllItsSamplesAreDeleted`.
- **Cost:** One read of one series for each listed producer. Not measured.
