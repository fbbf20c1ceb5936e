# The replica labels of one series filled the memory

- **Found by** a model's independent test.
- **How it showed:** A tenant with a limit of 100 series sent one OTLP gauge with 460,000 values of `__replica__` and a removed label. All tenants then got 503, also after a restart.
- **Cause:** Each sender had a table of ownerships, which no limit counts, and which only the watermark frees.
- **Fix:** From cluster version 8, a series has the ownerships of at most 8 senders. Its election tracks three.
- **Test:** `TestSeriesHasOwnershipsOfABoundedNumberOfSenders`. The case that showed it takes 49 MiB.
- **Cost:** The streams of a further sender are [not checked for collisions](ninth-replica-name-merges-streams.md) until an earlier sender has been silent for 2 minutes. A tenant without a limit of series can still have 8 tables for each.
