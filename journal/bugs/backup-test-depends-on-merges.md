# The test of incremental backups failed now and then

- **Found by:** a model, in runs of the tests.
- **Showed as:** a later backup in `checkRoundTrip` uploaded 177 to 270 KB, where the test allows a tenth of the first, in 3 of 6 runs beside the rest of the package on 4 busy cores.
- **Cause:** a partition had the history in two blocks. A store picks the size of its first merge at random, so the source or its restored copy sometimes merged the second with a later sample, and rightly uploaded the result. Two things divided the history: the first watermark, if the ten requests took over 5 s, and the size of the head, since one of the four partitions has half of the series. A pause of 1.5 s after each request showed it on release bbeab1f too.
- **Fix:** the test writes 500 series instead of 1,000, in one request. Its limit stays a tenth. In 24 runs, six at a time, every partition then had one block, and all passed.
- **Rejected:** one request alone, which was the first fix: the test then failed in 3 of 12 runs. A listing of the files showed blocks of 339 and 179 KB in the largest partition.
- **Test:** `TestBackupsInS3RestoreByFilesAndBySamples`, `TestBackupsInSeaweedFS`.
- **Cost:** that test no longer has several blocks. `TestBackupOfSeveralBlocksUploadsOnlyTheNewOnesAndRestoresAll` has, and compares the uploaded bytes with the new files, whichever have merged.
