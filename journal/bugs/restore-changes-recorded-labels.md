# A restore refused or merged recorded series

- **Found by:** a model's independent test, tools/09 and points/09.
- **Showed as:** recorded series with a label over `--max-label-value-length` were refused, and those that differed in a replica label were merged, although both clusters had the same flags.
- **Cause:** rules are exempt from those settings, but a restore applied them to every series, and a backup does not say which are recorded.
- **Fix:** the manifest has a hash of the source's replica labels and label limits. If the target's is equal, the series have already passed them, and keep their labels. One hash for both merged series whenever a limit differed, so each has its own half. Dropping no label in any restore was rejected: the backup of a pair from before deduplication would count twice.
- **Test:** `TestRestoreKeepsTheLabelsOfRecordedSeries`, `TestRestoreUnderOtherLabelLimitsKeepsRecordedReplicaLabels`.
- **Cost:** an optional field in the manifest.

**Under other settings**, a model's independent test showed the rest in release bbeab1f: with one more `--replica-label` in the target, two recorded series became one, and their sum was 1 instead of 2, with exit status 0. The command now sends the output of rules in pages of its own, which keep their labels: the names that the source recorded, the metrics of rules, and any series with one of the source's replica labels, which the manifest now lists. Such a restore decodes each page twice more. A series of a rule that was removed over a day before the backup is recognized only by such a label. Test: `TestRestoreUnderOtherReplicaLabelsMergesNoRecordedSeries`.

That work showed that a page which the command filters lost the senders of its series, which pairs need. Filtered pages now keep them (`TestFilteredPageKeepsItsSenders`).
