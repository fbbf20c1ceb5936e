# A healthy pair dropped both copies of a delta

- **Found by:** a model's independent test, senders/09.
- **Showed as:** two collectors forwarded the same exports. One that followed the last by 4 s got two full successes, and was not saved. A delta that only the standby delivered was lost too.
- **Cause:** the election takes a nearby value for a substitute. That holds for two scrapers, but not for copies of one stream, and never for a delta.
- **Fix:** a value that both senders of a pair have sent is saved unless its timestamp is stored. The same rule covers every delta from an equal timestamp until one lies within 3/4 of an interval of another sender's saved delta. Two collectors that each compute their own deltas produce such a one in every interval; forwarders of regular exports never do.
- **Failed attempts:** counting the timestamps that only one sender has doubled a delta after each coincidence. Presuming forwarders from the start, for streams/07, doubled every delta of a lagging replica and most of those on a shared schedule (a model's independent tests, registry/01 and registry/06), and was undone.
- **Still open:** without the start times, which the log lacks, two cases look like independent senders, and lose a delta as release f86673b does: one before the first shared export (streams/07), and one of two close deltas that each reach another collector (`TestPairLosesOneOfTwoCloseDeltas`). Exports that alternate strictly look like close ones of twice the interval.
- **Tests:** `TestForwardedDeltasAreSavedOnceEach` (seeded), `TestDeltasThatReachOneForwarderAreSaved`, `TestValueThatBothSendersForwardIsSaved`, `TestDeltasOfIndependentSendersAreElected`, `TestPairThatForwardsTheSameDeltasLosesNone`.
- **Cost:** a write flag, a second commit for a pair's request with deltas, and up to two reads of the store per delta. Speed is not measured.
