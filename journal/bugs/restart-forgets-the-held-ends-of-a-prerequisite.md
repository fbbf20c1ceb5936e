# After a restart, a held end could complete the `for` of a reader

- **Found by:** CI, in one run with `-race`. The scenario "the last sample of an alert whose end is held completes no for of a reader" got a false page one step after its restart. 48 copies at once failed in 83 of 384 runs.
- **Cause:** A reader keeps the held ends of its last replies while a prerequisite cannot list them. If both have just started, it has none, and could run its next step before the prerequisite's first.
- **Fix:** A prerequisite that cannot list its held alerts yet reports all as ending, at an unknown time.
- **Failed attempt:** Reporting that alone changed nothing (85 of 384), since the wait covered only one lookback from the least time. It now covers all steps.
- **Test:** That scenario, which is unchanged: 0 of 384 runs fail.
- **Cost:** The pending alerts of a reader wait until a prerequisite has written its first steps after a start or a move. Not measured.
