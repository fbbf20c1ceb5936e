# A backup failed if its recorded points took over 2 minutes

- **Found by:** a model's independent test, operators/02.
- **Showed:** With 17 MB of unstored points at 110 kB/s, each attempt was canceled, and the command ended with "no success in 5m0s".
- **Cause:** The timeout for one page applied to the one response that has the points of all rules.
- **Fix:** It applies to each read of that response. After 10 s without a reply, the node ends its page at the next computed range that has points. It first sent a reply without samples instead, which the command of f86673b saved as a page that no release can restore (gaps/01). It then ended a page after every range, which made restores 100 to 400 times slower, and let an alert run before its samples (pages/01 and 03).
- **Test:** `TestCopyOfRecordedPointsTimesOutOnlyWithoutProgress`.
- **Cost:** At most one more page per 10 s. A computation that yields no point for 2 minutes still times out.
