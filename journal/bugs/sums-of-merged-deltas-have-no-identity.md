# Sums of merged deltas counted twice, and other merged deltas were refused

**Found by** a model's independent test, and by reading the code.

**How it showed,** always with a label removed by `extra_label` or relabeling:

| Trigger | Effect |
|---|---|
| An export of 8,000 delta histograms is sent twice with equal bytes | Some counted twice |
| A sender resends over four merged deltas in another grouping | They counted twice |
| OpenTelemetry's JavaScript SDK exports 100 customers, each with its own start time | All but 17 were refused |
| A pair relays over 17 merged deltas of one millisecond | The others were refused |

**Cause.** A series has 17 milliseconds for the deltas of one end time, so the node that received the request [added them up](relabeled-deltas-do-not-add-up.md), and gave the sum one identity. That is right only if each resend forms the same sums. But a large request is saved in parts, whose sizes depend on the node's pooled buffers and caches. Deltas with different intervals, and those of a pair, could not be added at all.

**Fix.** The partition adds them up, in a write with the new option `mergesStreams`. It first skips the identities that it knows. It saves the rest of 8 ms as one sample, and gives each of them a record with that timestamp. So the grouping decides only how many samples there are. The records of one timestamp are ordered by identity, which keeps a resend of 150,000 from taking quadratic time.

**Rejected on paper.**

- Moving deltas by more than 16 ms needs no sums, but 10,000 deltas would move by 10 s, into other windows.
- Adding a delta to a saved sample has no limit at all, but changes a value that an epoch or a backup may have.

**Found on the way.** An identity has 32 bits, so two of 10,000 merged deltas are equal in 1% of exports, and one was dropped. `resolveTagCollision` now gives the second another tag, within one part of a request. Within a sum the store cannot compare values, so a delta with a removed label has its values in its identity: another value adds up, where it got `sample-conflict`.

**What stays.** Over 17 requests with new deltas of one series and millisecond [were refused](aligned-requests-use-up-their-milliseconds.md). A restore reports a conflict if a sender has first resent only a part of one of its sums.

## The upgrade

A sum of release 4df59eb has one identity, so its resend must be added up in the same way. The receiving node therefore goes on doing that for points before a third switch time, `otlp-merge-switch`, 11 minutes after cluster version 7. Backups and forced recoveries carry it, like the other two.

**Test.** `TestMergedDeltasCountOnceInAnyGrouping`, `TestVeryManyMergedDeltasAddUp`, `TestUpgradeKeepsTheIdentityOfASumOfMergedDeltas`; in the partition, with restarts and a restore, `TestSumsHaveEachAcknowledgedDeltaOnce` and `TestResendOfASumThatABackupLacksIsSaved`.

**Cost.** Merged deltas are logged one by one, and take the memory of unmerged ones for the lateness window. Their identities in a backup need cluster version 7 to be restored. No speed was measured.
