# An unequal delta with the identity of a summed one was lost

- **Found by** a model's independent test, from reading. Release 518354f has this bug.
- **How it showed:** A processor deletes an attribute, so one `Metric` message has several deltas of one stream and interval. Five of 1 arrive in one request, and one of 100 in the next. The total was 5, and both replies were full successes.
- **Cause:** The first delta of each value has the identity of its stream and interval, without the value, so that [a split resend doubles nothing](fixes-of-merged-streams-break-ordinary-use.md). The store normally compares the two values. But over four deltas are saved as a sum, and their records had no value.
- **Fix:** From cluster version 8, each record has a [check](merged-deltas-with-equal-tags-are-lost.md) that covers its value, so a summed delta conflicts as a separate one does. The keys of expired deltas cover it too.
- **Rejected:** Keeping such deltas out of sums would have used up the milliseconds of streams that a replica rule merges, whose identities lack their values too.
- **Test:** `TestUnequalDeltaWithTheIdentityOfASummedOneConflicts`.
- **Cost:** The hash of the value has 16 bits, so one such delta in 65,536 is still taken for a resend.
