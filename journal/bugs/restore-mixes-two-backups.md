# A repeated restore mixed two backups

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a restore was interrupted, the source took another backup, and the second run exited 0. The cluster then had 72 of 80 series that the source had deleted, or the first backup's rule groups, or a lease that held all alerts for 10 minutes, or a pending deletion that no run confirmed.
- **Cause:** nothing saved which restore was unfinished. An install was recognized only by hashing the IDs that the target still listed, and a restore by samples not at all. Leases, groups and deletions each had their own key.
- **Fix:** a restore holds a claim in the document `restore-claims`, for one tenant or all, and marks it before its first sample. Another backup replaces an unmarked claim: the leases end, and the groups that they list and the adopted rules are removed. A marked claim refuses it with `restore-unfinished`. A run whose claim another has finished starts again, since its leases are gone.
- **Rejected:** an expiry of the claim, or `--backup` as the override: both mix silently. Beginning only after the files are staged loses the adoption of rules if a sender writes during the download.
- **Test:** `TestRestoreOfAnotherBackupReplacesAnInterruptedOneOrIsRefused`, `TestClaimsAdmitOneBackupForEachTenant`.
- **Cost:** three or four more requests in each restore. The document and the lease's `addedGroups` need cluster version 6; below it, the earlier check of installs remains. `--abandon` is new, since a live cluster whose half-restored backup was pruned could otherwise never restore again.
