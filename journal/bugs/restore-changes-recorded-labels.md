# A restore refused or merged recorded series

- **Found by:** a model's independent test, tools/09 and points/09.
- **Showed as:** recorded series with a label over `--max-label-value-length` were refused, and those that differed in a replica label were merged, although both clusters had the same flags.
- **Cause:** rules are exempt from those settings, but a restore applied them to every series, and a backup does not say which are recorded.
- **Fix:** the manifest has a hash of the source's replica labels and label limits. If the target's is equal, the series have already passed them, and keep their labels. One hash for both merged series whenever a limit differed, so each has its own half. Dropping no label in any restore was rejected: the backup of a pair from before deduplication would count twice.
- **Test:** `TestRestoreKeepsTheLabelsOfRecordedSeries`, `TestRestoreUnderOtherLabelLimitsKeepsRecordedReplicaLabels`.
- **Cost:** an optional field in the manifest. Under other settings, the target's settings still apply to all series.
