# A replaced first node founded a second cluster under a new key

- **Found by:** a model's independent test, maintenance/06.
- **Showed as:** the first node of a grown cluster was started with an empty directory. It acknowledged writes alone, although every member could reach it.
- **Cause:** its key had been in that directory. Under a new one the members' handshakes failed, so they did not count as callers.
- **Fix:** a node without `--cluster-key-file` founds no cluster once a panedb node has rejected its certificate. It waits, and its log asks for the key. It cannot join without it, so the script, which expects a join, ends in its set-up.
- **Test:** `TestEmptyNodeWithADefaultKeyFoundsNoClusterWhileOthersCallIt`.
- **Cost:** that caller is not authenticated, so whoever reaches the peer port in the first 3 s of a first start can delay the founding until a restart. A joiner with a wrong key does so (reserve/06). The evidence does not expire, since the members of a real cluster can be down for any time.
- **Replaced by** [the standalone mode](../founding.md): a node without `--cluster-key-file` can no longer be a member of a larger cluster.
