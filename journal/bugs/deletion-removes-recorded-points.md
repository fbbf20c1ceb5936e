# A deletion removed the newest recorded points

- **Found by:** a model's independent test, keeping/07.
- **Showed:** Deleting a raw metric removed the last 10 to 15 minutes of the names recorded from it.
- **Cause:** Unstored points exist only as the expression over the present samples.
- **Fix:** A deletion first stores the points whose series and steps can read a deleted sample. Comparing the points before and after would be narrower, but loses them at a crash. Not covered: a step that closes during the call, and unstored steps that gain points without the deleted series, such as those of `absent` or of a rule that had failed; the rules that read those follow them.
- **Test:** `TestDeletionChangesNoRecordedPoint`, `TestLateSamplesCorrectThePointsThatADeletionSpares`, `TestDeletionKeepsTheNewestRecordedPoints`; the open part is `TestDeletionAddsRecordedPoints`.
- **Cost:** Late samples no longer correct those points, as in Prometheus. A deletion evaluates the affected rules, and fails while it cannot; not measured.
