# A healthy pair dropped both copies of a delta

- **Found by:** a model's independent test, senders/09.
- **Showed as:** two collectors forwarded the same exports. One that followed the last by 4 s got two full successes, and was not saved. A delta that only the standby delivered was lost too.
- **Cause:** the election takes a nearby value for a substitute. That holds for two scrapers, but not for copies of one stream, and never for a delta.
- **Fix:** a value that both senders of a pair have sent is saved unless its timestamp is stored. The same rule covers every delta until four have shown that the senders' timestamps differ, or 16 after an equal one. Waiting for a first equal timestamp lost the deltas before it (streams/07). Exempting all deltas was rejected: two collectors that each compute their own would double the total.
- **Tests:** `TestForwardedDeltasAreSavedOnceEach` (seeded), `TestDeltasBeforeTheFirstSharedOneAreSaved`, `TestValueThatBothSendersForwardIsSaved`, `TestDeltasOfIndependentSendersAreElected`, `TestPairThatForwardsTheSameDeltasLosesNone`.
- **Cost:** a write flag, and a second commit for a pair's request with deltas. Independent senders double one delta at the start of a series, and up to eight if their timestamps coincide once. Forwarders that get alternate exports for longer count as independent. Speed is not measured.
