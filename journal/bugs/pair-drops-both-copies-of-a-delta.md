# A healthy pair dropped both copies of a delta

- **Found by:** a model's independent tests, senders/09 and streams/07.
- **Showed as:** two collectors forwarded the same exports. One that followed the last by 4 s got two full successes, and was not saved. A delta that only the standby delivered was lost too.
- **Cause:** the election takes a nearby value for a substitute. That holds for two scrapers, but not for copies of one stream, and never for a delta.
- **Fix:** a value that both senders of a pair have sent is saved unless its timestamp is stored. The log also has the duration of each delta. Forwarders' intervals are equal or disjoint, so the same rule covers every delta until one overlaps a saved one, which the deltas of independent senders do at once, at any lag. After that, or without start times, it covers every delta from an equal timestamp until one lies within 3/4 of an interval of another sender's saved delta. Two collectors that each compute their own deltas produce such a one in every interval; forwarders of regular exports never do.
- **Failed attempts:** counting the timestamps that only one sender has doubled a delta after each coincidence. Presuming forwarders from the start, for streams/07, doubled every delta of a lagging replica and most of those on a shared schedule (a model's independent tests, registry/01 and registry/06), and was undone. After one equal timestamp, a backlog that came newest first was saved twice (changes/04): electing each out-of-order delta within 3/4 of an interval of a saved one then lost one that both collectors had forwarded (a model's independent test, deltas/03). That distance is now 20 ms, the assumed jitter of one schedule; that [doubled other deltas](reordered-delta-of-independent-replicas-counts-twice.md).
- **What the inference still lost:** a delta without a start time before the first shared export, or beside a close one that reached the other collector; an out-of-order one within those 20 ms; and one that a shorter one and 8 more followed. [Identities for the whole lateness window, and a declared mode](../delta-identities.md), replace that from cluster version 3.
- **Tests:** `TestForwardedDeltasAreSavedOnceEach` and `TestDisjointDeltasAreSavedFromAnySenderInAnyOrder` (seeded), `TestPairLosesNoDeltaThatReachesOneCollector`, `TestOverlapIsFoundAfterARestart`, `TestReorderedDeltaThatBothSendersForwardIsSaved`, `TestEmptyIntervalAmongDisjointDeltasIsSaved`, `TestShuffledDeltasOfAlignedIndependentSendersAreElected` (seeded), `TestSparseDeltasOfALaggingIndependentSenderAreElected`, `TestReorderedBacklogOfIndependentSendersIsElected`, `TestDeltasThatReachOneForwarderAreSaved`, `TestValueThatBothSendersForwardIsSaved`, `TestDeltasOfIndependentSendersAreElected`, `TestPairThatForwardsTheSameDeltasLosesNone`.
- **Cost:** a column in writes with deltas, and up to six reads of the store for a delta that is out of order. Speed is not measured.
