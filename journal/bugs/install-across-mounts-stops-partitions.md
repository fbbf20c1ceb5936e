# A restore by files stopped all partitions if the staging directory was a mount of its own

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** `backup` in the data directory was a bind mount. Every partition stopped with `invalid cross-device link`, all writes got 503, and the restore kept retrying. A backup retried for 5 minutes.
- **Cause:** the first hard link was made by the committed install command, which then failed on every replica, and again at each replay.
- **Fix:** a node links one staged file into the replica's directory when it prepares the install. If it cannot, the restore goes by samples, and a backup fails at once with `backup-links-unsupported`. The other input that could fail on all replicas, a malformed command or one for another session, is refused before its proposal.
- **Rejected:** a copy as the fallback of the link: it runs while the log is applied, and fails on every replica if the disks are equally full.
- **Test:** `TestRestoreWithoutHardLinksGoesBySamples`, `TestMalformedInstallIsRecognizedBeforeItsProposal`.
- **Cost:** one link for each replica.
