# The import of a superset was refused at the end of each block

- **Found by:** a model's independent test of [the check for interleaving](import-merges-sources.md), before its release.
- **How it showed:** The cluster had every fourth sample of a series. The import of all samples refused the last three of each block with `import-sources-merge`.
- **Cause:** A stored sample after the end of the run counted as one that the run lacks.
- **Fix:** Two sources interleave only if such a sample lies within the run.
- **Test:** `TestSupersetThatEndsBeforeTheStoredSamplesDoesNotInterleave`.
- **Open:** The points of a Prometheus with the same recording rule, on another grid, are refused in the same way, and the error's remedy is wrong for them. `ClassifyImportedRun` compares with stored recorded points as with scrapes. Release bbeab1f saved both sets, which doubled them.
