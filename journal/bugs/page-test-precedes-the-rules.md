# A test of the alerts page could precede the rules

- **Found by:** a model, in a run of test/ui on overloaded cores.
- **Showed as:** `TestRefreshBetweenPressAndReleaseKeepsTheClick` timed out on a page with "No rule is loaded".
- **Cause:** the test was wrong, not the product. A new cluster is ready before it has committed its rules, which took 6 s in that run. The page would show them at its next refresh, but the test has replaced the page's timer.
- **Fix:** the test waits until the API lists all 101 groups. Its assertions are unchanged.
- **Test:** that test.
- **Cost:** none.
