# Imports and restores bypassed the deduplication of pairs

- **Found by:** a model's independent tests, reports/32, keeping/14 and maintenance/10.
- **Showed as:** an import kept the replica label that remote write drops, and a restore into a live cluster saved the other replica's scrapes as well. Both doubled sums.
- **Cause:** those samples had no sender, and no election saw them.
- **Fix:** imports and restores drop replica labels. Their pages arrive in any order, so they join no election. If a series has senders, a sample is dropped when one at another timestamp is stored within three quarters of an interval.
- **Tests:** `TestImportsDoNotDoubleTheScrapesOfAPair`, `TestImportsDropReplicaLabelsAndRulesKeepThem`, `TestSoleSenderLosesNoSampleBesideRestoredOnes`.
- **Cost:** one scan per imported run of such a series. Not measured. Samples without a replica label are compared only while the series has an election, which ends a lateness window after its last sample. Two imported replicas can overlap by one sample where one of them ends.

**Still open.** In the opposite order, a backlog that arrives after a restore is saved beside the other replica's scrapes (maintenance/10; `TestBacklogOfAPairDoublesScrapesWithoutASender`). So is one that began before the restore (deltas/08). A restored run that starts just after the other replica's last scrape doubles that scrape (deltas/09): it looks like the next page of the same restore, whose first sample must not be dropped. A model's independent tests found both, and their scripts are expected failures. A backup does not say which replica sent a sample.

**Failed attempt.** An election counted the stored values that it had not elected as another sender's. A sole sender with a replica label then lost acknowledged samples near restored ones (a model's independent tests, deltas/02 and reserve/01). That is worse, so it was undone.
