# Merged deltas with equal tags were lost

- **Found by** a model's independent test. Release 518354f has this bug.
- **How it showed:** `extra_label` merged deltas, and one export came in several requests of 8,192. The total was 655,344 of 655,360, with only full successes.
- **Cause:** A tag has 32 bits of the identity. That was chosen for 17 deltas of a millisecond, and [sums](sums-of-merged-deltas-have-no-identity.md) made them thousands. `resolveTagCollision` saw only one part of one request.
- **Fix:** The record of a delta has all that a sum hides. From cluster version 8, `delta.Check` adds 16 bits of the identity, and 16 of the identity and the value. Deltas that differ in the first half are distinct, and those that differ only in the second conflict. A record without a check agrees with any, so the upgrade needs no fourth switch time. `resolveTagCollision` remains only for version 7.
- **Wrong guess:** The identity from before the merge switch was to serve as the further bits. It differs from the tag only by a hash of the value, so with equal values both collide together.
- **Tests:** `TestVeryManyMergedDeltasOfSeveralRequestsAddUp`, `TestUpgradeToVersion8KeepsTheIdentitiesOfDeltas`. The case that showed it gives 655,360.
- **Cost:** By calculation, up to 11 bytes for each delta in the log and 6 in a checkpoint, and no memory. One export of 65,000 merged deltas in 130,000 has a false `sample-conflict`. The sender state of a backup with deltas needs version 8. No speed was measured.
