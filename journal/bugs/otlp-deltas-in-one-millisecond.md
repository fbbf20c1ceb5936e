# Two OTLP deltas of one millisecond counted once

**Found by** a model's independent test, clients/20.

**Symptom.** Equal deltas that ended 0.4 ms apart gave a total of 1, with a full success.

**Cause.** Timestamps are milliseconds, so the second looked like a resend.

**Fix.** From cluster version 2, a delta that starts and ends within one millisecond is saved at the next. That needs no state, so it also holds across requests. A further collision within a request is refused as `sample-conflict`. Adding the deltas up was rejected: a resend in other batches would not be equal. **Still open:** equal deltas of different requests that get one millisecond anyway, such as three within it. Telling those from resends needs stored start times.

**Test.** `TestDeltasOfOneMillisecondAreSavedOrRefused`.

**Cost.** Such a delta is 1 ms late.
