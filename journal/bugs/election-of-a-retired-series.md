# A delayed write could start an election for a retired series

- **Found by:** a model's independent review of the code. It was not seen on a running cluster.
- **Showed as:** in a unit test, a write that retention had overtaken created an election, and a preferred sender for its producer.
- **Cause:** the index drops a retired series at a compaction, which each replica runs at its own time. So replicas could record different producers, and then elect differently.
- **Fix:** such a sample skips the election, and the store asks for it again.
- **Test:** `TestRetiredSeriesGetsNoElection`.
- **Cost:** one lookup for each new election. Not measured.
