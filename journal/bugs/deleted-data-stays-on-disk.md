# Deleted labels and results stay on disk after the 204

- **Found by:** a model's reading of the code, and then shown on a real node.
- **Shows as:** after a deletion with `immediate=true` and a restart, a file in `tiles/` and an index file still have the deleted label. No query serves it.
- **Cause:** a tile is checked against the list of changes only when it is used, and an index file drops a series only after retention has retired it.
- **Fix of the tiles:** from cluster version 8 on, a deletion with `immediate=true` records its epoch for its tenant. Each node removes that tenant's earlier tiles, also after a downtime, and takes none from a peer. Other deletions do not: the names of tiles do not tell which have a series, so all panels of the tenant would be recomputed after each.
- **Failed for the index:** retiring series at the barrier after each deletion, and rewriting every index file with a retired one. In a store with 2,001 series it removed the deleted one. It was undone:
  - `TestRandomHistoriesMatchTheModel` failed, since series then lose their IDs at other points of the log. That needs a new command, and a review of all state that is kept by series ID.
  - Each deletion scans all series on the partition's writer, and every retirement rewrites whole index files for one series.
- **Left:** the label stays in the index until retention retires the series and its file is rewritten, and in tiles after a deletion without `immediate=true`.
- **Test:** `TestErasureRemovesOnlyTheEarlierResultsOfItsTenant`. `TestDeletedLabelStaysInIndexFiles` checks the tiles on a real node, and is an expected failure for the index.
- **Cost (not measured):** after such a deletion, a restart or an eviction recomputes the tenant's panels.
