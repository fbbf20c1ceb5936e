# Deleted recorded points were stored after the deletion

- **Found by:** a tester of the fixes, points/06.
- **Showed:** Points that were being stored during a deletion appeared after its 204, and stayed.
- **Cause:** They had been computed at an earlier epoch, and nothing ordered their write with the deletion.
- **Fix:** Each write omits the deleted points that its node knows of. A deletion then waits for the writes in progress on the nodes that store those names. Not covered: a write of a node that has just lost the name, or has not answered an earlier attempt.
- **Test:** `TestPointsThatPrecedeADeletionAreNotWrittenAfterIt`.
- **Cost:** A new peer call, from cluster version 2 on; not measured.
