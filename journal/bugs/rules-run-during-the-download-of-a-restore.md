# Rules ran during the download of a restore by samples

- **Found by:** a model's independent test.
- **How it showed:** The restore began in an empty cluster with another partition count. A sender returned during the download. `absent_over_time(job_success[2h])` paged, and 39 recorded points were stored without the backup. By files, the same run passed.
- **Cause:** A restore by samples took its lease only after it had downloaded and converted the backup.
- **Fix:** In an empty cluster it begins before the download, as an install does, and renews its lease meanwhile.
- **Rejected:** The same in a cluster with samples. Only the converted backup shows its labels, so all alerts of a working cluster would wait for hours.
- **Test:** `TestRulesWaitDuringTheDownloadOfARestoreBySamples`.
- **Cost:** In an empty cluster, alerts over series that the backup lacks wait too, as they do by files.
