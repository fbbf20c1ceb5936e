# A backup of many recorded points needed them all in memory

- **Found by:** a review of the code (KB38).
- **Showed as:** With three rules of 60,000 series on a node of 256 MiB, the backup still got `memory-in-use` after 200 s; it now takes 9 s. The command also held the whole response of recorded points.
- **Cause:** `Client.Send` reads a response to its end, and the range of a batch was fixed. The node already reserves points while it computes them ([recorded-points-memory](recorded-points-memory.md)).
- **Fix:** The command writes each page as it arrives, and removes the file before a retry. The node halves the range after a refusal for memory, down to one pane.
- **Test:** `TestRecordedPointsAreStreamedWithinTheBudget` in internal/backup, `TestUnstoredPointsThatDoNotFitAreVisitedInParts` in internal/rules.
- **Cost:** A refused range is computed again; not measured.
