# The fixes of merged streams, scrapes and metadata broke ordinary use

**Found by** a model's independent test of those fixes, mostly with real Collectors. No release has these bugs.

| How it showed | Wrong assumption | Fix | Test |
|---|---|---|---|
| A backup of 4df59eb, restored beside senders, doubled the StatsD and relabeled deltas that both clusters had | A restore takes the merge switch along. Only an empty cluster does | The claim of a restore has the backup's switch. Identities from between the two switches are not restored, so those samples are compared by time and value | `TestRestoreFromBeforeTheMergeSwitchDoublesNoDelta` |
| A split resend of four unequal deltas of one `Metric` message totaled 8,321 for 4,321 | Any part has only ordinals of the whole. But the identity had the value, and the counter did not | Only equal values are numbered. Unequal ones get `sample-conflict` again, also within a sum | `TestSplitResendDoublesNoDeltaOfOneMetric` |
| Two scraped targets with one `job` and `instance` merged silently without their hash | Those labels identify a target. Two Collectors can both scrape `localhost` | Only a failed scrape is exempt from collisions | `TestScrapedTargetsWithoutTheirResourceHashDoNotMerge` |
| With a second removed label, a failed scrape still collided | The hash is the only removed label | The same | `TestScrapedTargetWithoutItsResourceHashOutlastsItsFailures` |
| Gateways whose replica label comes from a rule lost 5 minutes after a restart with a new pod UID | Discarded labels are constant within one replica | The hash of the resource is exempt again beside such a rule | `TestRestartedGatewayWithAReplicaRuleContinuesItsStreams` |
| A new, too late delta of a pair got 200 and was dropped | Any delta with a removed label may be another replica's copy | The expired identities have the origin of each such delta, and its sender | `TestExpiredCopyOfADeltaWithRemovedLabelsIsAResend` |
| Removing a target that had always failed ended another Collector's healthy one | Only a first failure has stale markers | A resource whose `up` was 0 already ends no other | `TestRemovalOfAFailingTargetEndsNoOtherSource` |
| After a restart of the Collector, `up` stayed 0 beside 1 | Likewise: that failure has none | A success after two missed scrapes also ends the failure | `TestRecoveryEndsAFailureThatHadNoStaleMarkers` |
| The limit on metadata stopped a restore | A backup fits where its source did; the order of tenants decides | A restore is exempt from that limit | `TestMetadataOverTheShareOfAllTenantsIsRefused` |

**Cost.** In such a restore, a live delta with the millisecond and the value of a restored one counts once, and one with another value is a conflict. A pair's merged delta takes three of the 16,384 expired identities.

**Still open.**

- The fixes of [failed scrapes](failed-scrape-of-a-refused-target-ends-another.md), [restores](restore-across-the-merge-switch-loses-identities.md), [gateways](gateway-with-a-new-pod-name-collides.md) and [split resends](unequal-delta-beside-a-sum-is-lost.md) left bugs of their own.
- Each chunk of an oversized export is a write of its own. If over 17 chunks had deltas of one series and millisecond, the further ones [got `sample-conflict`](aligned-requests-use-up-their-milliseconds.md). Release 4df59eb refused the whole export.
- Merged deltas keep one identity each, so 10,000 a second fill the delta memory of a node of 512 MiB, which then answers 503. Release 4df59eb kept one for each sum, and doubled resends.
