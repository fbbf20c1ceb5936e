# Imports and restores bypassed the deduplication of pairs

- **Found by:** a model's independent tests, reports/32, keeping/14 and maintenance/10.
- **Showed as:** an import kept the replica label that remote write drops, and a restore into a live cluster saved the other replica's scrapes as well. Both doubled sums.
- **Cause:** those samples had no sender, and no election saw them.
- **Fix:** imports and restores drop replica labels. Their pages arrive in any order, so they join no election. If a series has senders, a sample is dropped when one at another timestamp is stored within three quarters of an interval.
- **Tests:** `TestImportsDoNotDoubleTheScrapesOfAPair`, `TestImportsDropReplicaLabelsAndRulesKeepThem`, `TestSoleSenderLosesNoSampleBesideRestoredOnes`.
- **Cost:** one scan per imported run of such a series. Not measured. From cluster version 6, [only a recorded sender](imports-guess-pairs-from-timestamps.md) makes an import drop a sample. Two imported replicas can overlap by one sample where one of them ends.

**The opposite order.** A backlog that arrived after a restore or an import was saved beside the other replica's scrapes. A restored run that started just after the other replica's last scrape doubled it, because it looked like the next page of the same restore.

From cluster version 3, the recent pages of a backup have each series' sender, or say that it had several. The target keeps that as one bit per series, and starts the series' election from the stored samples, as after an eviction. Only another sender's values are compared with them. A flag for "two senders" would not do: the source may have heard only replica a, and the target only b. Restored senders do not feed the heuristics of imports, which could otherwise drop two irregular samples of the same restore (`TestIrregularSamplesWithTheSenderOfTheirBackupAllStay`). The other tests are `TestBacklogDoesNotDoubleArchivedScrapesOfAnotherSender` (seeded) and `TestRestoreAndTheBacklogOfAnotherReplicaDoubleNoScrape`.

**Proof of the limit.** Samples without a replica label, and backups of 7a90b46 and earlier, name no sender. Take stored samples at 0, 30 and 60 s, and then samples of replica b at 5, 35 and 65 s. If the first came from b's partner, three must count. If they came from b itself, before it had the label or in such a backup, all six are acknowledged samples of one sender, and must count. The system has the same bytes in both. It keeps all six, since a loss cannot be repaired. The series `unlabeled` of the last test shows that. A model that did not write this proof checked it.

**Failed attempt.** An election counted the stored values that it had not elected as another sender's. A sole sender with a replica label then lost acknowledged samples near restored ones (a model's independent tests, deltas/02 and reserve/01). That is worse, so it was undone.
