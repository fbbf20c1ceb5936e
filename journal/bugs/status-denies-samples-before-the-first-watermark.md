# The status says that no sample has arrived while the first watermark is deferred

- **Found by:** a model's independent test. Release 60c1749 has it.
- **Shows as:** A replacement cluster with `--backup-target` acknowledges samples for 100 s while it awaits the senders of the backup. `panedb status` prints "no sample has arrived", and exits with 0.
- **Cause:** The command took watermark 0 for that.
- **Fix:** With producers, it says that the first watermark is awaited.
- **Not changed:** The exit status. The wait is documented, and the contract has a cluster without a watermark give empty answers.
- **Test:** `TestStatusWithProducersAndNoWatermarkNamesTheWait`.
