# Metadata that follows an outage is dropped

Open; no fix was tried.

- **Found by:** a model's independent test.
- **How it shows:** A request of metadata alone gets 503 in an outage. A text import with `# HELP` reaches the same node 10 s after the outage, and gets 204. `/api/v1/metadata` lacks its text until it is sent again.
- **Cause:** `saveMetadata` in `ingest/metadata.go` skips the metadata of requests with samples for `metadataRetryDelay` after any failure, and keeps nothing to save later.
