# The test of a restore compared the epochs of two running clusters

- **Found by:** a full run of CI.
- **Showed as:** `TestBackupsInS3RestoreByFilesAndBySamples` failed with `"35" is not greater than "36"`.
- **Cause:** the test was wrong, not the product. A restore by files makes its target continue after the backup's epochs. The test compared the target with the source's present epoch, but the source keeps opening epochs after the backup. It passed only while the restore opened more of them than the source did meanwhile.
- **Fix:** the target's epoch must exceed the backup's, which the command prints. The source first opens 30 epochs more than the target has. Without that, a build that skips no epochs passed.
- **Test:** that test and `TestBackupsInSeaweedFS`.
- **Cost:** none.
