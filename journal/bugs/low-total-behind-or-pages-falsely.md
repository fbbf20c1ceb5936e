# A low total behind `or` or `round` started while one host lagged

- **Found by:** a developer, who had taken the bounds from such an `or` because they [delayed a page](one-lagging-host-pages-a-low-count.md#the-wait-without-bounds-was-undone).
- **How it showed:** `(count(x) or vector(0)) < 100` and `round(sum(x)) < 100` paged when one of 100 hosts paused, although the same conditions without `or` and `round` waited.
- **Cause:** An `or` below a comparison had no bounds, and the search for a low total stopped at it, and at any function.
- **Fix:** That search passes `or` and the monotonic functions. The first bound of `or` had failed because only the rows of its left operand could be certain. Now a row that the left operand may or may not have takes the less favorable of both values. With all current hosts down and one slow one, the count is at most 1, and the page does not wait.
- **Tests:** "one lagging host starts no low total behind an or or a rounding" and the scenario after it, in `internal/rules/alerting/testdata/fleets.txt`; `TestNoSampleOfTheIncompleteInstancesRemovesACertainRow`.
- **Cost:** A low sum of gauges or rates behind `or vector(0)` is now as late as its slowest host, as it is without the `or`.
