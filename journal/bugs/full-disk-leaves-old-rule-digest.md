# After a reload on a full disk, a restart undid a later reload

- **Found by:** a model's independent test, recoveries/02.
- **Showed:** The reload reported a failure, but replaced the rules. A restart of that node with unchanged files then undid another node's reload.
- **Cause:** A regression of the [atomic replacement of digests](rule-digest-misleads-restart.md), which needs a free block.
- **Fix:** If the replacement fails, the digest is overwritten in place, without emptying the file first.
- **Test:** `TestRestartAfterAReloadOnAFullDiskUndoesNoLaterReload`.
- **Later fix:** A read-only disk still left the old digest. From cluster version 3 on, the digest is [committed with the rule set](../rule-loads.md): `TestRestartAfterAnInterruptedReloadUndoesNoLaterReload`.
- **Cost:** None.
