# Two OTLP deltas of one millisecond counted once

**Found by** a model's independent test, clients/20.

**Symptom.** Equal deltas that ended 0.4 ms apart gave a total of 1, with a full success.

**Cause.** Timestamps are milliseconds, so the second looked like a resend.

**Fix.** Within a request the second delta is refused as `sample-conflict`. A first attempt saved a delta that starts and ends within one millisecond at the next. An independent test (interfaces/05) showed that it then collides with its successor, so that was undone. Adding the deltas up was rejected: a resend in other batches would not be equal. **Still open:** equal deltas of different requests. Telling those from resends needs stored start times.

**Test.** `TestSecondDeltaOfOneMillisecondIsRefused`; `TestTwoDeltasOfOneMillisecondCountOnce` is an expected failure.

**Cost.** None.
