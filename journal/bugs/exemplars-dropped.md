# Exemplars are dropped without an error (open)

**Found by** reading the documents (KB40).

**Symptom.** A write with exemplars or start timestamps gets 204. Only the header `X-Prometheus-Remote-Write-Exemplars-Written`, which is 0, shows it.

**Cause.** Neither is stored.

**Fix.** None yet. Storing them is a feature, and an error would make Prometheus count the samples of the same request as failed.

**Test.** `TestExemplarIsDroppedWithoutAnError`, an expected failure.

**Cost.** None.
