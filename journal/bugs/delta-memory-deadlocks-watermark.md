# The limit on deltas waited for a watermark that it stopped

**Found by** a model's independent test.

**Symptom.** Two senders delivered a backlog of OTLP deltas to a node of 256 MiB, one faster than the other. Both then got 503 for as long as the test ran, and the watermark stood. An outage of 17 minutes was enough.

**Cause.** The faster sender filled the memory of identities with deltas ahead of the watermark. Only an advance frees that, and the watermark waited for the slower sender, whose writes the same limit refused. After 100 s the refusals also counted as an outage, in which no timeout runs.

**Fix.** The newest writes are refused first. Beyond their share, only deltas over 5 minutes ahead of the watermark are; beyond twice that, all but those of the window's first 5 minutes. The ownerships of OTLP streams and the pauses of pairs, which had no limit, get the first rule too. The refusal, `write-window-full`, is sent at once, so that it holds no write memory. The watermark protects its samples, but takes it for a slow write, and not for a fault.

**Failed attempt.** At first the refusal was no outage, but still a fault. Two hours of history then loaded. After a real outage of 17 minutes, both senders still stood for over 130 s: each refusal renewed the time in which senders may return, which held the watermark 6 minutes behind them.

**Test.** `TestFullDeltaMemoryAdmitsTheDeltasThatTheWatermarkAwaits` and `TestPostponedRequestIsProtectedButIsNoFault`.

**Cost.** Identities can take two fifths of the budget instead of one, and more if senders are about to be too late. The share of a partition is 224 MiB, with 512 MiB as the bound.
