# A node that stopped lost the metadata that it had acknowledged

- **Found by:** the model that fixed [the metadata after an outage](metadata-after-an-outage-is-dropped.md).
- **How it showed:** Partition 0 is unavailable, and a text import with `# HELP` gets 204 for its samples in another partition. The node restarts before partition 0 returns. `/api/v1/metadata` lacks the text until it is sent again.
- **Cause:** The pending entries were only in memory.
- **Fix:** The node writes them to `pending-metadata` before it replies, and loads that file when it starts. Concurrent requests share a write, and entries that the file has need none. If the write fails or takes over 2 s, the request tries partition 0 itself, and gets 503 only if that fails too.
- **What stays:** The file is one copy. If the node's disk is lost, or the node is removed, before partition 0 returns, so are its entries (`TestPendingMetadataIsLostWithItsFile`, an expected failure). A replicated copy needs metadata commands in every partition, and reads that merge them. That was not built.
- **Tests:** `TestPendingMetadataOutlastsARestart`, `TestMetadataIsNotAcknowledgedWithoutItsPartitionOrItsFile`.
- **Rerun:** With three processes and `--replicas=1`, the node of partition 0 was paused, and the acknowledging one killed. Release 60c1749 lost all four families, and this fix none.
- **Cost:** During such an outage, a request with new metadata waits for the rewrite of a file of up to 8 MiB. An earlier release ignores the file.
