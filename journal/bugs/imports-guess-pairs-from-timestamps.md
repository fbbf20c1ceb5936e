# Imports and restores dropped or doubled scrapes on a guess from timestamps

- **Found by:** a model's independent test, after a reading of the code.
- **Showed as,** each with exit status 0:
  - An import without a replica label saved none of its 10 samples, which lay between those of a live sender with such a label.
  - Two files of one replica alternated. After 1,100 other series had been created by two senders in turns, the second file was dropped. In that state, the series of one or two scrapes of a pair were saved twice.
  - A restore wrote replica a's scrapes into a series that had replica b's and had ended over a lateness window ago: 80 scrapes instead of 40.
  - After both replicas were imported, other values at replica a's own timestamps gave no conflict.
- **Cause:** a partition knew senders only from elections, which expire, and from a list of the newest 1,024 ranges of series. Beyond those, timestamps decided. They cannot tell a pair from two files of one sender, or from two servers.
- **Fix:** from cluster version 6, timestamps only find the samples that would double a scrape. They are deduplicated if the run names its sender and the partition has recorded another one for that series and time. Otherwise they are refused with `import-sources-merge`. The record is `PastSenders`: for each page of 128 series and each sender, a bit for each series and a time range. Imports and restores add their saved values, and an election adds its senders when it is removed, so live writes pay nothing. The first barrier of version 6 copies the old list. An equal timestamp is deduplicated only within another sender's range. Earlier log entries keep the old rule, in `deduplicateLegacyRun`.
- **Failed attempt:** an earlier one kept one sender for each series, and let an import without a label skip samples of any series that had ever had one. That exchanged doubled samples for lost ones.
- **Wrong at first:** senders were recorded after each write, so both replicas in one write were saved. `TestImportOfLinesKeepsToItsTenantAndDeduplicatesPairs` showed it. They are now recorded before each run.
- **Rejected:** only refusing, with the bounded list as the record. The ordinary import of both replicas of a large pair exceeds 1,024 ranges, and would have failed. Recording senders that have saved nothing, as the list does, hides the conflicts.
- **Tests:** `pair_interleaving_test.go` in `internal/partition`. Six earlier tests of imports now run at both versions.
- **Cost:** a manifest section, and 40 bytes for each sender of a page, at most 8, until its series are retired. A restore by samples names only the senders of recent series, so its overlap with older scrapes of the other replica is refused, and the command exits with 1.
- **Limit:** an election does not know when its senders began, nor who saved a sample. While a pair has written a series live, another value at an equal timestamp can count as the other replica's, as the results of their rules do. [Version 8](import-of-a-pair-conflicts.md) narrows that.
