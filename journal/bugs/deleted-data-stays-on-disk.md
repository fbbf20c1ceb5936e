# Deleted labels and results stay on disk after the 204

- **Found by:** a model's reading of the code, and then shown on a real node.
- **Shows as:** after a deletion with `immediate=true` and a restart, a file in `tiles/` and an index file still have the deleted label. No query serves it.
- **Cause:** a tile is checked against the list of changes only when it is used, and an index file drops a series only after retention has retired it.
- **Not fixed.** No fix was built. Removing a tenant's tiles at each deletion is simple, but recomputes all its panels, and the label would remain in the index, the log and the backups. Series IDs must stay equal on all replicas, so rewriting the index needs a new command.
- **Test:** `TestDeletedLabelStaysInTilesAndIndexFiles`, an expected failure.
