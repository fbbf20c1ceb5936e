# An imported sample ahead of the clock suspended the recording rules

- **Found by:** a model's independent test, alerting/07.
- **Showed:** After an import into a new cluster with one sample 8 minutes ahead, recorded names were empty, with health `ok`.
- **Cause:** Recording rules started after the newest imported sample.
- **Fix:** They start no later than the clock.
- **Test:** `TestImportedSampleAheadOfTheClockSuspendsNoRecordingRule`.
- **Cost:** None known.
