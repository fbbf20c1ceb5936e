# Deleted recorded points were stored after the deletion

- **Found by:** a tester of the fixes, points/06.
- **Showed:** Points that were being stored during a deletion appeared after its 204, and stayed.
- **Cause:** They had been computed at an earlier epoch, and nothing ordered their write with the deletion.
- **Fix:** Each write omits the deleted points that its node knows of. A deletion then waits for the writes in progress on every live node. Not covered: a write of a [node that counts as dead](paused-node-stores-deleted-points.md), or one whose earlier attempt got no answer.
- **Test:** `TestPointsThatPrecedeADeletionAreNotWrittenAfterIt`.
- **Cost:** A new peer call, from cluster version 2 on; not measured.
