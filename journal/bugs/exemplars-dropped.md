# Exemplars were dropped silently

**Found by** reading the documents (KB40).

**Symptom.** A write with exemplars or start timestamps got a full success. Only `X-Prometheus-Remote-Write-Exemplars-Written: 0` showed it.

**Cause.** Neither is stored, and the decoders skipped them without counting.

**Fix.** Every format counts both, and reports them in a reply header and a metric. Exemplars also cause a warning in the log. A warning in OTLP's `partial_success` was undone: the Go SDK then returned an error for each export (a model's independent test, streams/08). Storing them would be a feature. The status stays 204, although remote write 2.0 asks for an error: the write API ties the status to the samples, and after a 400 most senders count those as failed. A 2.0 sender sees the loss in the written counts.

**Test.** `TestDroppedExemplarsAndStartTimestampsAreReported`.

**Cost.** Not measured.
