# A test of writes in flight failed now and then

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestWritesInFlightExceedTheLimitOnProducers` got 400 instead of 204, in 3 of 30 runs under `-race`.
- **Cause:** the test. Its gate holds commands until one for each partition has arrived. A leader enqueues a clock command before the first write of a partition, and those opened the gate. The writes then raced with each other's apply. `TestConcurrentLeadersExceedTheSeriesLimitOfAFollower` has the same gate.
- **Wrong guess:** a partial command at the limit on series in flight. A log of the gated commands showed the clock commands.
- **Fix:** clock commands pass the gate. The assertions are unchanged.
- **Cost:** None.
