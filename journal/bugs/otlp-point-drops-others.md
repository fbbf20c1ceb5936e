# One bad OTLP point dropped the rest of its metric

**Found by** a model's independent test, clients/05.

**Symptom.** A point with the attribute `地域`, or an exemplar with no value, dropped the 99 points after it. The reply counted 1.

**Cause.** Prometheus's translator leaves a metric at its first error, and the reply counted errors.

**Fix.** Each point is translated by itself, and exemplars are removed first. Predicting the translator's errors in a filter was rejected: each new error of the library would bring the bug back.

**Test.** `TestInvalidPointAffectsNoOther`, `TestInvalidExemplarDoesNotFailItsPoint`.

**Cost.** Decoding 1,000 gauge points took 6.3 to 7.5 ms instead of 3.7 to 4.0 (old and new alternately, three times each, on a shared machine).
