# `rate_limit` answered writes with 429

**Found by** a model's independent test, clients/12.

**Symptom.** 188 of 200 writes got 429, which Prometheus drops.

**Cause.** The exporter toolkit answers before the node's handler.

**Fix.** Its handler is wrapped, and a write gets 503 with `Retry-After` instead. Refusing the key at the start would not cover a file that is edited later.

**Test.** `TestRateLimitAnswersWritesWith503`.

**Cost.** None.
