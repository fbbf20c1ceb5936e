# A backup failed if its recorded points took over 2 minutes

- **Found by:** a model's independent test, operators/02.
- **Showed:** With 17 MB of unstored points at 110 kB/s, each attempt was canceled, and the command ended with "no success in 5m0s".
- **Cause:** The timeout for one page applied to the one response that has the points of all rules.
- **Fix:** It applies to each read of that response. The node ends a page after each computed range that has points. It first sent a reply without samples instead, which the command of f86673b saved as a page that no release can restore (gaps/01).
- **Test:** `TestCopyOfRecordedPointsTimesOutOnlyWithoutProgress`.
- **Cost:** More and smaller pages. A computation that yields no point for 2 minutes still times out.
