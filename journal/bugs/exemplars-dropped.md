# Exemplars were dropped silently

**Found by** reading the documents (KB40).

**Symptom.** A write with exemplars or start timestamps got a full success. Only `X-Prometheus-Remote-Write-Exemplars-Written: 0` showed it.

**Cause.** Neither is stored, and the decoders skipped them without counting.

**Fix.** Every format counts both, and reports them in a reply header and a metric. Exemplars also cause a warning in the log. A warning in OTLP's `partial_success` was undone: the Go SDK then returned an error for each export (a model's independent test, streams/08). Storing them would be a feature. The status stays 204, although remote write 2.0 asks for an error: the write API ties the status to the samples, and after a 400 most senders count those as failed. A 2.0 sender sees the loss in the written counts.

**Test.** `TestDroppedExemplarsAndStartTimestampsAreReported`.

**Cost.** Not measured.

## Remote write 2.0

The assumption above was wrong for 2.0. Its specification (2.0-rc.4) forbids a success if exemplars are not written, and has the written counts for partial writes. Prometheus 3.16 counts as failed only what those headers lack, whatever the status, does not retry a 400, and logged an error for the 204 too. It sends exemplars only with `send_exemplars`, which is off by default.

So a 2.0 request with exemplars now gets 400, `exemplars-not-stored`, with all its samples saved and counted. Version 1.0 has no such counts, so a 400 would make its senders report the samples as lost; it keeps 204. So do start timestamps: they are a field of a sample that is written, and the specification has no count for them.

**Cost.** A 2.0 sender that ignores the headers reports such a batch as failed. The Collector's exporter does, and cannot omit exemplars. In a model's independent test, neither it nor Prometheus 3 lost a sample.
