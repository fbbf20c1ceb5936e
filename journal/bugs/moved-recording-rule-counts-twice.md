# A recording rule that moved from Prometheus counted its last 10 minutes twice

- **Found by:** a model's independent test, which followed the migration guide.
- **How it showed:** Prometheus had sent the output of its rule. The operator filtered that, and loaded the same rule into panedb. `sum(job:orders:sum)` at a time before the load changed from 1 to 2. In another test, an alert that already read a new name paged for a time before the recording rule existed, once a late sample made it read those steps again.
- **Cause:** A new name starts 10 minutes before its load, whatever is stored under it, and whichever alert rule reads it.
- **Fix:** A load reads the time of the last sample of each new name, and the name starts after it, so there is neither an overlap nor a gap. If that read fails, or a running rule of either kind can select the name, it starts at the load.
- **Rejected:** Starting at the load whenever the name has samples leaves a gap since the filter was added. Starting a lookback after the last sample would also keep the client's last series from counting beside the new ones for 5 minutes, but a client may go on writing other series of that name.
- **Tests:** the two scenarios "a new recorded name ..." in `internal/rules/alerting/testdata/reloads.txt`.
- **Cost:** A load with new recorded names makes one more read, of at most 5 s.
