# The import of a pair failed on recorded points, and doubled short series

- **Found by:** a model's independent test, tools/06. No release has it.
- **Showed as:** `sample-conflict` and exit code 1, because both replicas evaluate their rules at equal times. Series of one or two scrapes were saved twice.
- **Cause:** only the timestamps of a long run could show that stored samples were another sender's.
- **Fix:** the partition's list of each series' senders now shows it. If a series has two, a stored timestamp counts as deduplicated. If both imported it, so does a run of which most samples are close to stored ones.
- **Test:** `TestImportsDoNotDoubleTheScrapesOfAPair`.
- **Cost:** such an import reports no conflict with the replica's own samples either. The list has the newest 1,024 ranges of series of a partition; for others, the timestamps decided as before. [Cluster version 6](imports-guess-pairs-from-timestamps.md) changes both.
- **Open:** nothing records which replica has saved a live sample, so another imported value at its timestamp counts as the other replica's (`TestImportBesideALivePairReportsNoConflictWithItsOwnSample`). And two imported replicas can overlap by one scrape, which equals an irregular scrape of one (`TestImportedReplicasOverlapByOneScrape`). Both tests are expected failures.
