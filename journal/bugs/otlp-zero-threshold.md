# OTLP's zero_threshold was discarded

**Found by** a model's independent test, reports/37.

**Symptom.** A median of 5.556e-129 instead of 0.5556.

**Cause.** The translator uses a constant.

**Fix.** From cluster version 2 a threshold other than 0 is kept.

**Test.** `TestZeroThresholdIsKept`.

**Cost.** None.
