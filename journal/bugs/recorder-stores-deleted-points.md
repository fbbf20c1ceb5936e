# Deleted recorded points were stored after the deletion

- **Found by:** a model's independent test, points/06.
- **Showed:** Points that were being stored during a deletion appeared after its 204, and stayed.
- **Cause:** They had been computed at an earlier epoch, and nothing ordered their write with the deletion.
- **Fix:** Each write omits the deleted points that its node knows of, and a partition [refuses it after any other deletion](paused-node-stores-deleted-points.md). A first fix waited for the writes in progress, which missed those of a paused node.
- **Test:** `TestPointsThatPrecedeADeletionAreNotWrittenAfterIt`.
- **Cost:** That of the fence.
