# The series of an old backup counted as active

- **Found by:** a model's independent test.
- **Showed as:** A backup that was 3 hours old had 80 series of a tenant with a limit of 100. After its restore by files, the 80 series of the new pods got `too-many-series` for 130 s. A restore by samples refused none.
- **Cause:** An install kept the checkpoint's set of active series. That expires by one generation a minute, however far the clock has moved, so that an outage expires nothing.
- **Fix:** An install clears the set. It decides the outcome of no command, so this needs no cluster version.
- **Cost:** The first sample of each restored series passes the admission of series, as after a restore by samples.
- **Test:** `TestInstalledSeriesAreActiveOnlyFromTheirNextSample`.
