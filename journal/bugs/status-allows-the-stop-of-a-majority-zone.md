# `panedb status` exited 0 although one zone held a majority

- **Found by:** a model's independent test, with `--replicas 5` on zones of 3, 1 and 1 nodes.
- **How it showed:** all nodes were ready and the command exited 0, which promises that a zone may stop. Without the first zone, no write succeeded.
- **Cause:** only groups that a move could improve were a problem. The count of each zone's majorities was printed, and nothing more.
- **Fix:** with three or more zones, any such majority is a problem. That includes `--replicas` of 1 or 2, and of 4 on three zones.
- **Test:** `TestZoneThatMustNotStopIsAProblem`.
- **Cost:** the command exits 1 for such a cluster until nodes are added, or its zones are merged.
