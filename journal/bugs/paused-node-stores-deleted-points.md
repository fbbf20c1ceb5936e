# A paused node stored deleted recorded points

- **Found by:** a model's independent test, history/05.
- **Showed:** A node was paused for 5 s while it stored recorded points, and some were deleted through another. 92 points appeared after it resumed, and stayed.
- **Cause:** A deletion waited only for the writes of [live nodes](concurrent-deletion-stores-deleted-points.md). The paused node had filtered its points before the deletion, and repeated the write with the partition's new deletion count. Points that another node or an earlier deletion had stored meanwhile were not filtered at all.
- **Fix:** A write of points states the deletion counts that its filter covers, and is not repeated with newer ones. After a refusal the writer reads the records of deletions and the boundaries again, and omits the points that either covers. A deletion of unstored points first sends a write fence to every partition, since it may match no series there. So does its retry, which finds those points hidden (a suspicion of that test). The wait for live nodes is removed.
- **Test:** `TestPointsThatPrecedeADeletionAreNotWrittenAfterIt`, `TestAppendWithDeletionCountsIsNotRepeatedAfterAFenceOrADeletion`, `TestWriteFenceOutdatesTheWritesOfSeriesThatDoNotExist`.
- **Cost:** A new kind of log command, from cluster version 2 on; before that, the bug remains. After a deletion, the next write of points on each node takes one more epoch and a read of the markers. In one run beside 57 deletions per second, a history load was stored at half its former rate, and deletions of rule inputs completed at a fifth.
