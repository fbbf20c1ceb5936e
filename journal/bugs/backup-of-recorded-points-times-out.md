# A backup failed if its recorded points took over 2 minutes

- **Found by:** a model's independent test, operators/02.
- **Showed:** With 17 MB of unstored points at 110 kB/s, each attempt was canceled, and the command ended with "no success in 5m0s".
- **Cause:** The timeout for one page applied to the one response that has the points of all rules.
- **Fix:** It applies to each read of that response. The node sends a reply without samples every 10 s, if the command asks for those. It first sent them to every command, and the command of f86673b saved them as pages that no release can restore (gaps/01). It then ended a page after every range, which made restores 100 to 400 times slower, and let an alert run before its samples (pages/01 and 03). Ending a page only after 10 s still timed out if the rules yielded no point for 2 minutes.
- **Test:** `TestCopyOfRecordedPointsTimesOutOnlyIfTheNodeIsSilent`.
- **Cost:** One optional parameter.
