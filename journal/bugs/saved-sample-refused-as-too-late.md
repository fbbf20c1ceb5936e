# A saved sample was refused as too late

- **Found by:** a model's independent tests, core/11 and core/14.
- **Showed as:** a resent old sample got 400 from a node whose replica lagged behind an import, or had a damaged index.
- **Cause:** to avoid creating an empty series, the receiving node refused old samples of series that one replica did not know.
- **Fix:** only the log refuses a sample as too late. It looks the series up with verified reads, and does not create it if all its samples are too late.
- **Test:** `TestReplicaThatLacksASeriesDoesNotRefuseItsSavedSample`.
- **Cost:** such samples enter the log with their labels. Until cluster version 2 they create empty series.
