# A first sender that never catches up holds a new cluster

**Found by** a model's independent test, senders/06 of the last tests of clients.

**Symptom.** A script posted text lines with timestamps in seconds as a new cluster's first sender. All writes got 204, and the watermark stayed in 1970 although 20 producers were current.

**Cause.** A new cluster follows its slowest sender of history. `getBacklogLimit` gives up on a sender that does not gain on the clock only in a cluster that has been live.

**Fix.** A text line whose timestamp is within a day of the clock in seconds is refused with an error that names the unit. Other samples of the request are saved.

**Still open:** any other such sender. Applying the timeout to new clusters was rejected on paper: a load that goes series by series, or newest first, does not gain either, and would lose its samples after 10 minutes.

**Test.** `TestCurrentTimestampInSecondsIsRefused`; `TestFirstSenderThatNeverCatchesUpHoldsANewCluster` is an expected failure.

**Cost.** Text cannot carry real samples of 173 seconds of January 1970.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
