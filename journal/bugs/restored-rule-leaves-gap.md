# A restored recording rule of the ruler API skipped the time since the backup

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a sender's backlog reached the new cluster before the restore, 30 minutes after the backup. The tenant's recorded series had 80 of 161 points, although all inputs were there.
- **Cause:** only a cluster without a watermark adopts the backup's rules. Any other added the groups as new rules, which start 10 minutes before their load.
- **Fix:** a name that a restore adds starts at the backup's watermark, if that is earlier. The lease now precedes the groups, or their steps could be stored before the restore has sent their inputs.
- **Rejected:** starting at the source's boundary: the cluster would compute again what the source had computed with other rules, or with samples that a pending deletion has since removed.
- **Test:** `TestRestoredRuleContinuesWhereTheBackupEnds`.
- **Cost:** the rules compute up to a day of steps after the restore. A name that the cluster's own rules already record or read starts as before, since earlier points would change theirs.
