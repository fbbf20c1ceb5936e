# The fault checker expected a held sample of a pair in a backup

- **Found by:** CI, in `TestTenantsBackupsAndCombinedWritesUnderFaults` on the unreleased commit d192f9d0.
- **Showed as:** a backup that was restored by files lacked one sample of the `pair` sender, which was acknowledged 6.5 s before the backup began. A backup that began 3 s earlier, and was restored by samples, had it.
- **Cause:** the checker was wrong, not the product. The sample's timestamp is one of the second replica. When the first replica stops, the second one's next sample is not yet late enough to take over. It is acknowledged as deduplicated, and held. The cluster saves it with that replica's following sample, or once the first replica is overdue. The checker took each sample of the final read as saved at its reply. A checkpoint between the two has the sample as held, and the restored cluster gives the elected replica the 100 s that follow any fault. The checker reads it within seconds.
- **Evidence:** two replicas sent a sample every 5 s to one node, the first stopped, and a backup followed the second one's next sample, whose reply counted it as deduplicated. The table has the seconds from the end of the restore until a query showed it. The source showed it after 14 to 16 s. The difference between the two restores of bbeab1f is that between the two backups in CI.

  | Build | By files | By samples |
  |---|---|---|
  | bbeab1f | 99 | 14 |
  | 388f5a80, whose restores all await their senders | 99 | 101 |

- **Fix:** the record says whether a reply counted deduplicated samples. Such a sample must be in a backup that began after the reply to any newer saved sample of its series. Every other sample must still be in a backup that began after its own reply.
- **Rejected:** excusing every sample of a pair, which would miss their loss; waiting 100 s in each restored cluster, which nearly doubles the test's duration.
- **Test:** `TestBackupMayLackOnlyASampleThatIsStillHeld`.
- **Cost:** none. The checker does not show that a restored cluster saves a held sample in the end.
