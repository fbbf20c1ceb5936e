# The test of a backup with several blocks had to end within 5 s

- **Found by:** a model, in a run of test/backups beside other packages.
- **Showed as:** `TestBackupOfSeveralBlocksUploadsOnlyTheNewOnesAndRestoresAll` timed out with the restored watermark 5 minutes before the last sample. A pause of 6 or 12 s between its rounds gave that state in both restores.
- **Cause:** the test was wrong, not the product. Each round writes 10 minutes of history and takes a backup. A new cluster gets its first watermark after 5 s, and then follows a resumed sender only after a delay. If the rounds took longer than 5 s, the last backup had a watermark over 9 minutes before its samples. The restore then waits for the senders, as documented, and prints the call that shows the rest.
- **Fix:** the test makes that call, but only if the watermark of the manifest or of a checkpoint is over half a lateness window behind and the restore has printed the call. The compared answers are unchanged.
- **First fix:** it looked only at the manifest's watermark, and the test failed again in 1 of 13 runs. The first watermark had come between the manifest's epoch and the checkpoints. A pause at that step reproduced it.
- **Rejected:** waiting for the watermark in each round. That takes up to 20 s a round, and the number of rounds is random.
- **Test:** that test.
- **Cost:** none.
