# An import over `--retention-size` reported success

- **Found by:** a model's independent test. Release 518354f has it.
- **How it showed:** `panedb import` exited with 0, and 60% of its samples expired 5 s later.
- **Cause:** That of [the same bug in restores](restore-over-size-limit-reports-success.md), whose fix had missed imports.
- **Fix:** The command asks the live nodes for a new measurement, once for all tenants, with the restore's code.
- **Test:** `TestImportOverTheSizeLimitIsReported`.
- **Cost:** Up to 5 s in a cluster with that flag.
- **Not changed:** `/api/v1/import` answers like a write, whose samples also expire by size afterwards. A measurement would add up to 5 s to each of a client's requests.
