# An OTLP point with no value was saved as 0

**Found by** a model's independent test, clients/17.

**Symptom.** `increase` gave 1,386.67 instead of 40.

**Cause.** The translator defaults to 0.

**Fix.** The point is refused as `otlp-untranslatable`, unless it has the flag NO_RECORDED_VALUE.

**Test.** `TestInvalidPointAffectsNoOther`.

**Cost.** None.
