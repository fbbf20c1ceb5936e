# The backlog of a node that had been down was charged to the tenant's rate

- **Found by:** a model's independent test.
- **Showed as:** A tenant at 90% of its rate sent through one node, which was down for 150 s. 45 s after its return, the sender was still 110 s behind, with `tenant-rate-limit`.
- **Cause:** Only the time of a published fault was exempt. A node that stays down is one fault, at its start, and the restarted node had not seen even that.
- **Fix:** A node also exempts the time in which it had no epoch, and at its start the lateness window, unless the cluster has no watermark yet.
- **Test:** `TestBacklogOfTheAbsenceOfANodeIsExempt` in internal/tenancy.
- **Cost:** After a start, samples that are older than it are not charged on that node.
