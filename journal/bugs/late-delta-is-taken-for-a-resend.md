# A too late delta was taken for a resend

**Found by** a model's independent test.

**Symptom.** A new delta from before the lateness window, with the millisecond and the value of a saved one but another start, got a full success and was not counted.

**Cause.** Identities were kept only for the window. Before it the store decided, by the value.

**Fix.** From cluster version 6, such a delta is acknowledged only if its identity is known, and otherwise gets `sample-too-late`. Each partition keeps a hash of the last 16,384 deltas that have left the window.

**Options rejected on paper.** Refusing every such delta would fail each resend after a long cut. Refusing only those under a millisecond long, or those that the previous sample contradicts, misses two processes with one schedule. Keeping every identity for the retention would take more space than the samples.

**Test.** `TestTooLateDeltaIsAResendOnlyIfItsIdentityIsKnown` and `TestIdentitiesOfExpiredDeltasHaveABound`.

**Cost.** A new section of the partition manifest, of up to 128 KiB, and one pass over the series with deltas at each pane. At first the resend of an older delta was refused too; [the store decides those again](old-resent-delta-is-reported-as-lost.md), so the bug remains for their times.
