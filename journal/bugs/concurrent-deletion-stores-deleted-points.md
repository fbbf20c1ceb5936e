# A deletion stored recorded points that a concurrent one had deleted

- **Found by:** a model's independent test, history/06.
- **Showed:** A rule's input was deleted on one node, and recorded series on another. 50 points of those remained.
- **Cause:** Any node that serves a deletion stores points, but a deletion waited only for the writes of the rules' owners.
- **Fix:** The [fence in the log](paused-node-stores-deleted-points.md) covers the writes of every node. A first fix waited for every live node, and missed one that counted as dead.
- **Test:** `TestDeletionStoresNoPointThatAConcurrentOneHasDeleted`.
- **Cost:** That of the fence.

**Replaced** by [pending deletions](../recorded-points.md#deletion), which have no retained samples or frozen steps. `TestAnswersAfterADeletion` and `TestRecordedPointsFollowAStepwiseEvaluation` succeed the tests of those.
