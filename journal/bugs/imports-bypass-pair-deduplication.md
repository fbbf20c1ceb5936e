# Imports and restores bypassed the deduplication of pairs

- **Found by:** a model's independent tests, reports/32, keeping/14 and maintenance/10.
- **Showed as:** an import kept the replica label that remote write drops, and a restore into a live cluster saved the other replica's scrapes as well. Both doubled sums.
- **Cause:** those samples had no sender, and no election saw them.
- **Fix:** imports and restores drop replica labels. Their pages arrive in any order, so they join no election. If a series has senders, a sample is dropped when one at another timestamp is stored within three quarters of an interval. At first the opposite order was missed: a backlog that arrived after a restore was saved beside the other replica's scrapes (maintenance/10). An election now counts the stored values that it has not elected as another sender's.
- **Tests:** `TestImportsDoNotDoubleTheScrapesOfAPair`, `TestImportsDropReplicaLabelsAndRulesKeepThem`, `TestBacklogOfAPairDoesNotDoubleRestoredScrapes`.
- **Cost:** one scan per imported run of such a series. One more for a new election of an existing series. Not measured. A sole sender with a replica label loses an irregular sample that is as close to a restored one. Samples without a replica label are compared only while the series has an election, which ends a lateness window after its last sample. Two imported replicas can overlap by one sample where one of them ends.

**Still open.** The loss of that irregular sample; its expected failure is `TestSoleSenderLosesAnIrregularSampleBesideOneWithoutASender`.
