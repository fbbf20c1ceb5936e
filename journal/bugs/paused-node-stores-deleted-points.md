# A paused node stores deleted recorded points (open)

- **Found by:** a tester of the fixes, history/05.
- **Showed:** A node was paused for 5 s while it stored recorded points, and some were deleted through another. 92 points appeared after it resumed, and stayed.
- **Cause:** A deletion waits only for the writes of [live nodes](concurrent-deletion-stores-deleted-points.md). The paused node had filtered its points before the deletion, and retries the write.
- **Fix:** None, and not attempted for lack of time. It needs a fence in the log: a partition must refuse points that were computed before its last deletion. Repeating the deletion should remove them; not tested.
- **Test:** `history/05`.
