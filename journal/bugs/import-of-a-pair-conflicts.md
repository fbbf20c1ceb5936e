# The import of a pair failed on recorded points, and doubled short series

- **Found by:** a model's independent test, tools/06. No release has it.
- **Showed as:** `sample-conflict` and exit code 1, because both replicas evaluate their rules at equal times. Series of one or two scrapes were saved twice.
- **Cause:** only the timestamps of a long run could show that stored samples were another sender's.
- **Fix:** the partition's list of each series' senders now shows it. If a series has two, a stored timestamp counts as deduplicated. If both imported it, so does a run of which most samples are close to stored ones.
- **Test:** `TestImportsDoNotDoubleTheScrapesOfAPair`.
- **Cost:** such an import reports no conflict with the replica's own samples either. The list has the newest 1,024 ranges of series of a partition; for others, the timestamps decided as before. [Cluster version 6](imports-guess-pairs-from-timestamps.md) changes both.

## Hidden conflicts, and an overlap of one scrape

- **Found by:** a model's reading of that fix, and then reproduced.
- **Showed as:** another imported value at a timestamp that a live pair had saved counted as the other replica's, so no conflict was reported. And where one imported replica began within the last interval of the other, that scrape was saved twice.
- **Cause:** any second sender of a series excused an equal timestamp. And one close sample was no evidence, since it can be an irregular scrape of the same replica.
- **Fix:** from cluster version 8, saved state decides both. An election knows that only its elected sender has saved the values since its last change, so another value of that sender is a conflict. And the recorded ranges of senders can show that the importing replica has saved nothing at the time of the close sample, which is then the other's.
- **Not tried:** a sender for each sample, which would decide all cases. It costs a bit for each sample in every block of a pair.
- **What stays:** a conflict before the last change of the elected sender, or after the election has ended (`TestImportBesideAnEndedPairReportsNoConflictWithItsOwnSample`). And a close scrape within the ranges of both replicas (`TestImportedReplicasOverlapByOneScrapeWithinTheRangeOfBoth`). Both tests are expected failures.
- **Tests:** `TestImportBesideALivePairReportsAConflictWithItsOwnSample`, `TestReplicasThatOverlapByOneScrapeAreImportedOnce`. The earlier tests of both versions now run at version 8 too.
- **Cost:** one more sort of the gaps of each imported run with a replica label. Not measured.
