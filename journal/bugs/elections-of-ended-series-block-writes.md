# Elections of ended series block all writes (open)

- **Found by:** a model's independent test, storage/03.
- **Shows as:** a sender with a replica label writes 1.6 million short-lived series within a lateness window to a 256 MiB node. Every write then gets `memory-in-use` for about 10 minutes. No sample is lost.
- **Cause:** the election of an ended series, 104 bytes, stays for `--max-lateness`. No limit counts it.
- **Fix:** none was tried. Dropping those elections earlier would save the scrapes of a lagging standby twice. They must count toward the series limits, or move to disk.
- **Test:** `test/known/scripts/storage/03-elections-of-ended-series-block-all-writes.py`, an expected failure.
