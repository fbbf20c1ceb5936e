# The test of backups under writes could outrun the watermark

- **Found by:** a model, in one of two runs of test/backups with occasional pauses of 3 to 7 s in the tests' requests.
- **Showed as:** `TestBackupsUnderWritesHoldTheAcknowledgedSamples` timed out with a restored watermark before the last acknowledged sample.
- **Cause:** the test was wrong, as in [the test of several blocks](backup-test-outruns-the-watermark.md). Its timestamps run up to 200 times as fast as the clock. After a pause of 5 s, the source follows the writer only after a delay, so a backup can have a watermark many minutes before its samples. The restore then prints the call that shows them.
- **Fix:** the test makes that call if it is printed, and if the backup's watermark is over half a lateness window before its newest sample. An independent review found the first version, without that second condition, weaker. The expected samples are unchanged.
- **Test:** that test.
- **Cost:** none.
