# A sender whose uploads the node aborted lost its backlog

- **Found by:** a model's independent test, watermark/04.
- **Showed as:** `sample-too-late` for a sender on a slow link, after 11 minutes in which the node aborted its uploads with 503 to free memory.
- **Cause:** Every incomplete body counted as the client's failure, so the watermark did not learn of these refusals.
- **Fix:** An upload that the node aborts is a fault (`ingest/refusal.go`).
- **Test:** `TestUploadThatTheNodeAbortsIsAFault` in internal/ingest.
- **Cost:** Such a sender can [stop the watermark](minority-holds-watermark.md), for a limited time, as any other that keeps getting 503.
