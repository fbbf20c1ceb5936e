# A new rule waited 90 s for a series that had been silent for minutes

- **Found by:** a model's independent test.
- **How it showed:** A reload added `absent_over_time` for a host that had died 4 minutes earlier, and an average whose window had one lost scrape. Both paged after 100 s.
- **Cause:** A gap does not say when it last changed, and a sender that is 4 minutes behind has the same one. So every timeout began at the load.
- **Fix:** The first read of a definition also lists the late samples since an epoch that the node received 90 s ago. A gap that none of them can have touched has timed out. Any other starts its timeout then, also where the progress of the replaced definition would have covered it.
- **Tests:** "a new rule does not wait for a series that has been silent for minutes, but for one that lags" and the scenario after it, in `internal/rules/alerting/testdata/waiting.txt`.
- **Cost:** One list of changes for each selector with a gap, at the first read. The wait remains in the first 90 s of a node or a tenant, for a gap of under 2 minutes, and with a shorter `--epoch-retention`.
