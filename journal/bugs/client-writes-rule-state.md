# Another cluster's rule markers were taken for the cluster's own

**Found by** a model's independent test.

**Symptom.** A cluster with `--max-lateness 30m` imported the export of all series of another with the same recording rule, and lost 83 to 100 of its own 140 recorded points for good. With default settings, a federation of all series made `ALERTS` end 75 s early with no warning.

**Cause.** Rules keep their progress in series such as `panedb_rule_stored` and `panedb_rule_evaluated`, and read any series of those names. Only backups and the admin import omitted them.

**Fix.** After the last change of labels, every write endpoint renames such a series with the prefix `exported_`. So does it a `panedb_rule_point` that names a rule; one that marks deltas stays, since it protects the imported point. A refusal would fail every exchange of all series, and dropping them would be silent. Omitting them from exports would not cover an older source.

**Test.** `TestClientCannotWriteTheStateOfRules` and `TestWritesKnowEveryStateMetric`.

**Cost.** One look at the metric name for each decoded series. Markers that an earlier release has accepted stay stored.
