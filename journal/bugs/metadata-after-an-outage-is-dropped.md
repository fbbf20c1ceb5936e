# Metadata that followed an outage was dropped

- **Found by:** a model's independent test.
- **How it showed:** A request of metadata alone gets 503 in an outage. A text import with `# HELP` reaches the same node 10 s after the outage, and gets 204. `/api/v1/metadata` lacked its text until it was sent again.
- **Cause:** After any failure, `saveMetadata` skipped the metadata of requests with samples for 30 s, so that one unavailable partition would not delay them all. It kept nothing to save later, not even of the request that had failed.
- **Fix:** The delay is gone. Metadata that accompanies samples and cannot be saved stays in memory, and the node retries it every second. While any is pending, further entries join it without waiting. Beyond 8 MiB the request gets 503.
- **Rejected:** 503 for every such request. Its samples are saved, but an SDK would spend its retries on them, and a text line without a timestamp would be saved twice.
- **What stayed:** A node that stopped before the partition returned [lost its pending entries](stopped-node-loses-pending-metadata.md).
- **Test:** `TestMetadataThatAccompaniesSamplesOutlastsAnOutage`.
- **Cost:** Up to 8 MiB of text on each node.
