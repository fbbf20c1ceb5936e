# A restore silently separated clients from their history

- **Found by:** a model's independent test.
- **Showed as:** An upgraded cluster ignored `X-Scope-OrgID`, which its clients sent. Its backup was restored into a new cluster with the same flags, with exit status 0. The same clients then read none of their history, and the rule files no longer saw their samples.
- **Cause:** A new cluster applies the header, as the contract says, and the backup did not record that its source had not.
- **Built, and rejected in review:** Making the restored cluster ignore the header too. A restore would then turn off the separation of tenants in a cluster whose operator expects it. Senders that return before the restore have already written to their tenants, so the result would depend on their starting last. And no node may ignore the header once one has applied it.
- **Rejected:** Failing for every backup of a cluster that ignores the header. Most of those have no client that sends it.
- **Fix:** The source saves, once, that it has ignored the header of an authorized request, and its backups carry that until `--tenants` is set. A restore into a cluster that applies the header restores everything, and exits with 1 and `restore-applies-tenant-header`.
- **Left:** A backup from before cluster version 8 lacks the fact. The fact stays after the last such client has dropped the header, until `--tenants` is set.
- **Test:** `TestRestoreNamesTheHeaderThatItsSourceIgnored`.
