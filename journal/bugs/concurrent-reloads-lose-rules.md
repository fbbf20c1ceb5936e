# Of two concurrent reloads, one's rules vanished without an end

- **Found by:** a developer's reading.
- **Showed:** In a test, a rule set was replaced by a reload that had begun before it. Its alerts got no end, and its recorded points vanished.
- **Cause:** A reload derives the ended rules from the set that it has read, and wrote the result unconditionally.
- **Fix:** The write is conditional on that set, and the reload starts again after a conflict. Before cluster version 2 the metadata log has no condition, so only the node's own copy is compared.
- **Test:** `TestReloadEndsTheRulesOfAConcurrentReload`, `TestOneOfConcurrentReplacementsSucceeds`.
- **Cost:** One more round per conflict.
