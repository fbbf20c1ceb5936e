# A backlog before the restore did not correct the points of a restored group

- **Found by:** a model's independent test.
- **How it showed:** One of two hosts was 4 minutes behind at the backup. The senders delivered 25 minutes of backlog to the replacement, and the restore followed. A group of the ruler API then counted one host in those minutes, beside the samples of both, and the restore exited with 0. The same rule in a file was right.
- **Cause:** If the cluster's watermark was over 10 minutes after the backup, a restored group began where the backup ends. So the backup's unstored points were saved as they were, although the cluster had late samples for them.
- **Fix:** If the tenant has samples in the lateness window before the backup's watermark, a restored name begins at the source's boundary, and computes the unstored steps again. That needs the [stale markers of its first step and the time of its last edit](restored-group-changes-its-newest-points.md).
- **Rejected:** Computing them again in every restore. It passed too, but without such samples it can only lose: inputs may have expired since the backup.
- **Regression:** The first version ignored expiry. An independent test restored a window of 105 minutes under `--retention 2h`, and the points lost their oldest inputs. The steps are now computed again only if all inputs are a day from their expiry.
- **Test:** `TestBacklogBeforeARestoreCorrectsThePointsOfARestoredGroup`, `TestRestoredGroupKeepsThePointsWhoseInputsHaveExpired`.
- **Left:** With [any rule's inputs that near their expiry](long-window-prevents-the-correction-of-restored-groups.md), a pending deletion in the backup, or a rule of the cluster that reads the name, the backup's points stay as before.
- **Cost:** One epoch and one listing of names for each tenant that gets groups.
