# The test of incremental backups failed on a loaded machine

- **Found by:** a model, in runs of the tests.
- **Showed as:** a later backup in `checkRoundTrip` uploaded 177 to 270 KB, where the test allows a tenth of the first, in 3 of 8 runs at a load average of about 50.
- **Cause:** the test wrote 200 minutes of history in ten requests. If those took over 5 s, the first watermark and its checkpoint divided the history into two blocks. A store picks the size of its first merge at random, so the source or its restored copy sometimes merged the second with a later sample, and rightly uploaded the result. A pause of 1.5 s after each request showed it on release bbeab1f too.
- **Fix:** the test writes that history in one request. Its limits are unchanged.
- **Test:** `TestBackupsInS3RestoreByFilesAndBySamples`, `TestBackupsInSeaweedFS`.
- **Cost:** none.
