# A backup of many recorded points needed them all in memory

- **Found by:** a review of the code (KB38).
- **Showed as:** By reading: the command held the whole response of recorded points, and the node refused the backup for good if 15 minutes of one name did not fit its budget.
- **Cause:** `Client.Send` reads a response to its end, and the range of a batch was fixed. The node already reserves points while it computes them ([recorded-points-memory](recorded-points-memory.md)).
- **Fix:** The command writes each page as it arrives, and removes the file before a retry. The node halves the range after a refusal for memory, down to one pane.
- **Test:** `TestRecordedPointsAreStreamedWithinTheBudget` in internal/backup, `TestUnstoredPointsThatDoNotFitAreVisitedInParts` in internal/rules.
- **Cost:** A refused range is computed again; not measured.
