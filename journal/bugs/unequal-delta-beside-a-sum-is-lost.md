# An unequal delta with the identity of a summed one is lost

- **Found by** a model's independent test, from reading. No release has this bug. It is open.
- **How it shows:** A processor deletes an attribute, so one `Metric` message has several deltas of one stream and interval. Five of 1 arrive in one request, and one of 100 in the next. The total is 5, and both replies are full successes.
- **Cause:** The first delta of each value has the identity of its stream and interval, without the value, so that [a split resend doubles nothing](fixes-of-merged-streams-break-ordinary-use.md). The store normally compares the two values, and reports `sample-conflict`. But over four deltas are saved as a sum, and `acknowledgeSummedDelta` has no value to compare.
- **Not tried:** Keeping that first delta out of the sum. The partition would need to know which identities lack their value, which changes the format of a write.
- **Test:** `TestUnequalDeltaWithTheIdentityOfASummedOneIsLost`, an expected failure.
