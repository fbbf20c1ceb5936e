# A restored cluster answered with ALERTS that late samples had disproved

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** the source had corrected three steps of an alert. After a restore, by files or by samples, `ALERTS` had 17 firing steps instead of 14, and `count_over_time` counted both samples of each.
- **Cause:** a correction applies only at steps that `panedb_rule_corrected` marks. That metric was listed with the progress of the rules, which a restore drops, although it describes the samples.
- **Fix:** a restore keeps it. It remains a metric of the rules, so it does not count as a sender's.
- **Test:** `TestRestoredAlertSeriesKeepTheirCorrections`.
- **Cost:** none. Earlier backups have the markers too.
