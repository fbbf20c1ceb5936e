# A deletion stored recorded points that a concurrent one had deleted

- **Found by:** a tester of the fixes, history/06.
- **Showed:** A rule's input was deleted on one node, and recorded series on another. 50 points of those remained.
- **Cause:** Any node that serves a deletion stores points, but a deletion waited only for the writes of the rules' owners.
- **Fix:** It waits for those of every live node. A node that counts as dead is [still open](paused-node-stores-deleted-points.md).
- **Test:** `TestDeletionWaitsForThePointWritesOfEveryLiveNode`.
- **Cost:** A deletion of unstored points calls every live node, and gets 503 if one does not answer; not measured.
