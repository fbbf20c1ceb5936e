# A restore of one tenant at a time left a gap in the recorded series of the later ones

- **Found by:** a model's independent test.
- **How it showed:** An empty cluster with rule files got `--tenant team-a`, and then `--tenant anonymous`. Both exited with 0. The recorded series had 80 of 161 points: none from the backup's end to 10 minutes before the first restore.
- **Cause:** The first restore started the rules of all other tenants as if they were loaded then, and no later one moves a start back.
- **Fix:** A restore starts them at its backup's watermark.
- **Rejected:** Moving the start back. By then the rule can have saved its first boundary.
- **Test:** `TestRulesOfALaterRestoredTenantContinueWhereTheBackupEnds`.
- **Cost:** A tenant that the backup lacks evaluates the outage too, for at most a day.
