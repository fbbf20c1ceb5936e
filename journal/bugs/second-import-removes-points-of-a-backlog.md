# A second import removes the recorded points of a sender's backlog

- **Found by:** a developer's search for the [same mistake as after a restore](import-after-restore-removes-recorded-points.md).
- **Showed:** A cluster began with an import, and a sender continued from its end. An import of another metric then removed the 4 recorded points of the sender's samples.
- **Cause:** A later import moves the start of the recording rules past its samples, up to the time of the first import, until every name is stored that far.
- **Fix:** None tried. Without the move, a sum counts the recorded series of a second part of the history twice. One start time cannot keep the senders' steps and skip the imported ones where both overlap.
- **Test:** `TestSecondImportRemovesTheRecordedPointsOfASendersBacklog`, an expected failure.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestImportKeepsTheRecordedPointsOfASendersBacklog`.
