# A jump of the watermark by under an hour expired the inputs of unstored points

- **Found by:** a model's independent test, after a lead from reading the code.
- **How it showed:** A rule had a window of 105 minutes under `--retention 2h`. Its backup was restored after 55 minutes, and a current sender followed. The newest restored points lost their oldest inputs, and were stored so. With a backup of 2 hours they kept them.
- **Cause:** Retention followed a jump of up to an hour at once, but [the inputs of rules](retention-changes-unstored-points.md) stay for only 30 minutes after the lateness window. A downtime of that length had the same gap.
- **Fix:** The longest jump that retention follows at once is what the oldest input of any rule leaves of the retention, at least 15 minutes and at most that hour. After a longer one it catches up at twice the rate of the clock, as before.
- **Test:** `TestJumpOfUnderAnHourExpiresNoInputOfAnUnstoredStep`.
- **Cost:** With a window that is within 85 minutes of the retention, expiry can lag for up to an hour after such a jump.
