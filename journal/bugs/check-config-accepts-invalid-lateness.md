# `check config` accepted a lateness that `serve` refuses

**Found by** a model's independent test, membership/22.

**Symptom.** `max-lateness: 48h` passed the check.

**Cause.** The range was checked only when the coordinator started.

**Fix.** `Config.Validate` checks it too.

**Test.** `TestLatenessOutOfRangeIsRefused`.

**Cost.** None.
