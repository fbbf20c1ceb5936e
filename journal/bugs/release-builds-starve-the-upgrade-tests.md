# The builds of earlier releases starved the tests beside them

- **Found by:** a model, in a run of test/lifecycle with those releases missing from Go's build cache, on 6 cores that other packages used too.
- **Showed as:** 5 of the 10 cases of `TestRulesOfEachReleaseKeepTheirPointsAndAlerts` failed. Two got the end of an alert 30 or 45 s late. Three got no list of alerts within a minute. A query of 6 series took 29 s.
- **Cause:** twelve builds ran at once, each on all cores, and a node's workers have a low priority. The samples of that test are a history load for its rules. Once a batch takes over 5 s, a rule evaluates only the last steps of such a load, and so skipped the step of the end. A build whose workers sleep for up to 1 s before each turn gave late ends too. The missing lists were not reproduced.
- **Fix:** the releases are built with `nice -n 19`. No test has changed.
- **Wrong guess:** that the watermark had overtaken the test's writes. Pauses of up to 60 s between them changed nothing.
- **Test:** that test.
- **Cost:** on busy cores, the tests that need a release start later.

## Open: the late end

An independent review noted that the lower priority only avoids the product's behaviour. A rule whose history is slow still skips steps, and then reports an end at the first step that it evaluates. No fix was tried, and no deterministic test shows the late end. The three missing lists of alerts remain unexplained.
