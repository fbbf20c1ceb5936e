# Rules ran during the download of a restore by samples

- **Found by:** a model's independent test.
- **How it showed:** The restore began in an empty cluster with another partition count. A sender returned during the download. `absent_over_time(job_success[2h])` paged, and 39 recorded points were stored without the backup. By files, the same run passed.
- **Cause:** A restore by samples took its lease only after it had downloaded and converted the backup.
- **Fix:** In an empty cluster it begins before the download, as an install does, and renews its lease meanwhile.
- **Rejected:** The same in a cluster with samples. Only the converted backup shows its labels, so all alerts of a working cluster would wait for hours.
- **Test:** `TestRulesWaitDuringTheDownloadOfARestoreBySamples`.
- **Cost:** In an empty cluster, alerts over series that the backup lacks wait too, as they do by files.
- **A replaced restore:** The same test found that the successor of a pruned backup ended the old lease, and took its own only after its download, since senders had written. 31 points were stored meanwhile. The cluster now gives the successor a lease before it ends the old one (`TestRulesWaitDuringTheDownloadOfARestoreThatReplacesAnother`).
- **Wrong at first:** With that lease, the successor got `import-premature` for its recorded points, whose remedy was to let the cluster store those steps without their inputs. A later backup of the adopted source has its points at the steps of the adopted rules, so it is now exempt.
- **A failed download:** Another independent test showed that it left that lease, so an unrelated alert did not page for 10 minutes. The command now changes its lease to one that selects no series. That still holds the storing of points, for the rerun (`TestFailedDownloadHoldsNoAlert`). A command that is killed holds the alerts until its lease expires, as by files.
- **From reading only:** That exemption also applies if the cluster's own rule has another interval or expression than the source's. Both would then have points after the first backup.
