# A healthy pair dropped both copies of a delta

- **Found by:** a model's independent test, senders/09.
- **Showed as:** two collectors forwarded the same exports. One that followed the last by 4 s got two full successes, and was not saved. A delta that only the standby delivered was lost too.
- **Cause:** the election takes a nearby value for a substitute. That holds for two scrapers, but not for copies of one stream, and never for a delta.
- **Fix:** a value that both senders of a pair have sent is saved unless its timestamp is stored. The same rule covers every delta while the senders' timestamps coincide. Exempting all deltas was rejected: two collectors that each compute their own would double the total.
- **Tests:** `TestForwardedDeltasAreSavedOnceEach` (seeded), `TestValueThatBothSendersForwardIsSaved`, `TestDeltasOfIndependentSendersAreElected`, `TestPairThatForwardsTheSameDeltasLosesNone`.
- **Cost:** a write flag, and a second commit for a pair's request with deltas. Independent senders whose timestamps coincide once can double one delta. Until two forwarders have sent one equal timestamp, they count as independent. Speed is not measured.
