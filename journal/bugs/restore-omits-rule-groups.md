# A restore omitted all rule groups of a tenant that had one

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a pipeline posted one group to the new cluster. The restore exited 0 with its usual text, and the tenant's other alerts were missing.
- **Cause:** the backup's namespaces were copied only into a tenant without any, and nothing reported that.
- **Fix:** each group whose name is free is added. The command then reads the tenant's groups, and exits with `restore-rules-omitted` and the names of those that differ. It refuses a backup with groups in a cluster before version 5, whose nodes ignored them.
- **Rejected:** replacing the cluster's group, which is usually the newer one.
- **Test:** `TestRestoreAddsMissingGroupsAndNamesDifferentOnes`.
- **Cost:** a restore into a running cluster brings back groups that were deleted since the backup, as it does samples.
