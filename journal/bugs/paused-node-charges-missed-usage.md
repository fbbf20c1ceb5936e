# After a pause, a node refused a tenant that was within its rate

- **Found by:** a model's review, and then a model's independent test.
- **Showed as:** A tenant sent 80% of its rate. A node that had been paused for 120 s answered `tenant-rate-limit` for over 130 s.
- **Cause:** It charged all that its peers had admitted meanwhile at once. Its bucket had been full for that time, and so had gained nothing.
- **Fix:** The rate times the time between two reports, beyond the usual interval, is subtracted from the charge. Also, status requests that wait for an exchange now share it; each had made its own, for up to 2 s while a peer was silent.
- **Test:** `TestMissedReportsChargeOnlyWhatExceedsTheRate` in internal/tenancy.
- **Cost:** None.
