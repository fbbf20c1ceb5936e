# A late sample of an hourly series paged its absence

- **Found by:** a model's reading of the stated limits, and then a scenario.
- **How it showed:** `absent(backup)` with `for: 55m` paged when the hourly sample came 45 s late.
- **Cause:** The interval of a series was sought within twice the rule's window, which is 30 minutes for an instant selector. So nothing predicted the sample.
- **Fix:** Under `absent` and on the right of `unless`, the rule's `for` counts toward the window.
- **Rejected:** Counting it for every selector. Rules with `for: 1h` over large metrics are common, and their first read would scan four times as much.
- **Test:** "an hourly series is awaited by the for of its absence" in `internal/rules/alerting/testdata/waiting.txt`.
- **Cost:** A longer first scan of those metrics.
- **What remains:** An interval of over 3 hours is still not found.
