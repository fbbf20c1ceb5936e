# The test of a restore compared the epochs of two running clusters

- **Found by:** a full run of CI on a starved machine.
- **Showed as:** `TestBackupsInS3RestoreByFilesAndBySamples` failed with `"35" is not greater than "36"`.
- **Cause:** the test was wrong, not the product. A restore by files skips 10 million epochs, but only if the target is not already past those of the backup. The test expected the target to be ahead of the source's present epoch. Both clusters open epochs as time passes, and this target had passed the backup's by itself.
- **Fix:** the source first skips to an epoch that the target cannot reach by itself. The assertion is unchanged.
- **Rejected:** comparing with the backup's epoch instead. A build that skips nothing passed that, also when queries had put the source 30 epochs ahead.
- **Test:** that test and `TestBackupsInSeaweedFS`.
- **Cost:** none.
