# Two samples of a client's `ALERTS` were read as a correction

- **Found by** reading the code.
- **How it showed:** A client sent two samples of one `ALERTS` series 1 ms apart. A query counted both, and an export had only the second value, at the first time.
- **Cause:** The cluster saves a correction of its own alerts 1 ms after the step, and marks that step with `panedb_rule_corrected`. Queries read the marker, and raw reads did not.
- **Fix:** A raw read that finds such neighbors reads the markers too.
- **Test:** `TestAlertsOfAClientOneMillisecondApartAreTwoSamples`.
- **What stays:** A client's two samples at the very millisecond of a corrected step are still one.
