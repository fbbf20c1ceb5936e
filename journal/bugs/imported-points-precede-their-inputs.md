# Imported points that preceded their inputs doubled the unstored steps

- **Found by:** a model's independent tests.
- **How it showed:** `/api/v1/import` got the recent points of a recorded series, and in a later request its inputs. Or one `panedb import` had a recorded name, and another whose rule reads the first. The unstored steps had 40 points for 20, and were stored so. Both exited with 0.
- **Cause:** An import omitted only the points that the rule had already written. [Sending the recorded names last](import-of-a-superset-is-refused.md) needs an end of the import, and an order among those names.
- **Fix:** The fact is saved. An imported sample among the unstored steps gets a sample of `panedb_rule_point`, and replaces the rule's point of its series at the next step, in queries and when that step is stored. So the result has one point for each step in any order. The document `imported-points` bounds those markers by name, so no other name reads any. Backups carry it.
- **Rejected:** Sending the names in the order of their dependencies. That covers neither JSON lines nor a rule that reads itself. Moving the samples onto the rule's grid changes their timestamps. Letting any stored sample replace a point needs no marker, but a predecessor's point with another interval would do so only once it is stored.
- **Wrong at first:** The last sample of an import replaced the first point of the cluster's rule, which queries had returned. It gets no marker now (`TestImportedSampleReplacesNoPointThatQueriesHaveReturned`).
- **Tests:** `TestImportedPointsDoubleNoStepInAnyOrder`, `TestImportOfARecordedNameAndItsReaderDoublesNoUnstoredPoint`, and the others of `importedsteps_test.go`.
- **Cost:** Cluster version 8. One marker series for each such imported series. Reads of those steps make up to two more reads, and are not expanded. Not measured.

## A write with rule output was not whole

- **Found by:** a model's reading of the code, and then reproduced.
- **How it showed:** A second server's block had a series of a name that the cluster records. Its short raw series then merged with those of the first server, with exit status 0.
- **Cause:** The mark for [whole runs](import-merges-sources.md) applies to a write, and one series of rule output cleared it.
- **Fix:** The rule output goes in a write of its own.
- **Test:** `TestShortSeriesBesideRuleOutputAreNotImportedIntoThoseOfAnotherServer`.
