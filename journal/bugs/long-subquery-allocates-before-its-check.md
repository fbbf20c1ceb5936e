# One tenant's long subqueries made a node refuse the writes of others

- **Found by:** a model's independent test.
- **Showed as:** A tenant posted 40 subqueries of 30 days at 15 s over 10,000 series, on a node of 512 MiB. Another tenant's small writes got 503 `memory-in-use`, with 0 bytes free.
- **Cause:** A heap profile at the first refusal had 4 GB in the tables of running jobs, in no account. A job checked its memory once per 256 new groups, and each of these groups had 172,800 steps, or 2 MB. Every job of a batch allocated a whole shard before its check failed. The budget then charged the live heap as `other`.
- **Fix:** A job also checks after every 65,536 new cells.
- **Rejected or failed:** The first guess, from reading, was that rules reserve in the class of writes without a share for each tenant. The metrics at the refusal showed no rule's account above 8 MB, so a class for rules would have changed nothing. A first test had samples at every step, and passed without the fix: such a pass has few series. It takes a range that is far longer than the data.
- **Test:** `TestResultOfManyStepsStopsAtItsMemoryLimit` in internal/operator.
- **Cost:** One addition for each new group; not measured.
