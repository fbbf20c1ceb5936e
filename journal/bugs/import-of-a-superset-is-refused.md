# The import of a superset was refused at the end of each block

- **Found by:** a model's independent test of [the check for interleaving](import-merges-sources.md), before its release.
- **How it showed:** The cluster had every fourth sample of a series. The import of all samples refused the last three of each block with `import-sources-merge`.
- **Cause:** A stored sample after the end of the run counted as one that the run lacks.
- **Fix:** Two sources interleave only if such a sample lies within the run.
- **Test:** `TestSupersetThatEndsBeforeTheStoredSamplesDoesNotInterleave`.

## The points of a Prometheus with the cluster's rules

- **Found by:** the same test.
- **How it showed:** The cluster had stored points of `job:load:sum` on its 15 s grid. The import of a Prometheus with the same rule, 7 s off that grid, exited with 1 and advised another `--external-label`, which would have doubled every raw series. The points of the unstored 11 minutes were saved beside the computed ones. Release bbeab1f exited with 0, and doubled all.
- **Cause:** The partition compares with stored recorded points as with scrapes, and cannot see the computed ones.
- **Fix:** The node that takes a page reads the cluster's own points of its recorded series, stored and computed, and omits each imported sample in a step that has one. It does the same for `ALERTS` and `ALERTS_FOR_STATE`. A stored point is the cluster's own if it is on the rule's grid and closely follows a sample of `panedb_rule_stored` or `panedb_rule_evaluated`.
- **Wrong guess:** That was not enough. A model's independent test imported a series that the rule never wrote, at the rule's steps, and then at a shorter interval: the second import dropped 90 of 120 samples, and exited with 0. An import now saves the steps at which it writes, as `panedb_rule_imported`, and the stored points of those prove nothing. Nor do points of which the run is a superset, which covers clients and earlier releases (`TestImportDoesNotTakeEarlierImportedSamplesForThoseOfTheRules`).
- **Order:** The same test imported the points of a job that the cluster lacked, together with their inputs. The rule computed that job only afterwards, so its unstored steps were doubled. The command now keeps the recent samples of recorded names in memory, and sends them after an epoch with all others (`TestImportOfARuleWithItsInputsDoublesNoUnstoredPoint`). Their units do not count as finished in the state file. `/api/v1/import` has no end of an import, so its requests [needed another fix](imported-points-precede-their-inputs.md).
- **Rejected:** Omitting every sample in the rule's time range. That drops the series of another site, which the cluster's rule never saw. Taking any stored point on the grid for the cluster's own drops the start of each unit of a source with aligned evaluations and a shorter interval.
- **Tests:** `TestImportOfAServerWithTheSameRuleDoublesNoPoint`, `TestImportOmitsOnlyThePointsOfStepsThatTheRulesHaveRecorded`, `TestImportOmitsTheAlertSamplesOfStepsThatTheRulesHaveWritten`.
- **Cost:** Up to three reads for each 1,024 imported series of a recorded name, or one for each write of history from before the cluster's rules and its last day. Not measured.

## Beside restored points

- **Found by:** a model's reading of that fix.
- **How it showed:** After a restore, the import of a Prometheus with the same rules exited with 1, although that is how the time after a backup is filled.
- **Cause:** A restore drops the markers that show whose the stored points are.
- **Fix:** A backup states the steps of each rule, from its start or from the last step that an import has written. The restored cluster keeps them in the document `restored-steps`, and passes them on in its own backups.
- **Rejected:** Restoring the markers. A boundary would become the target's own, and the sizes conflict with the target's.
- **Tests:** `TestImportOmitsTheStepsOfRestoredPoints`, `TestImportAfterARestoreDoublesNoRestoredPoint`.
- **Cost:** A backup reads `panedb_rule_imported` once. Backups of earlier releases state no steps, so beside their points the import is still refused, with a count (`TestImportDoesNotRecognizeThePointsOfAnEarlierBackup`, an expected failure).
