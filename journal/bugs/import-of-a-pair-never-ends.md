# The import of a pair gave a new cluster no watermark

- **Found by:** a model's independent test, maintenance/07. No release has it.
- **Showed as:** the import of both replicas' files showed no sample, and failed after 5 minutes.
- **Cause:** the newest sample is sent last, as its producer's progress. It was deduplicated, and so counted for nothing.
- **Fix:** a deduplicated sample of an import counts as progress.
- **Test:** `TestImportOfAPairGivesANewClusterItsWatermark`.
- **Cost:** none.
