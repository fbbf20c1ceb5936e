# The upgrade reset the cutoff of `--retention-size`

- **Found by:** a model's independent test, operators/04.
- **Showed as:** After the upgrade from f86673b, a node at 97% of its limit accepted an import of expired history.
- **Cause:** Cluster version 1 does not record that a size limit has set the cutoff, so version 2 lowered it without the check for free space.
- **Fix:** A cutoff from version 1 counts as that of a size limit until it next changes.
- **Test:** `TestUpgradeKeepsTheCutoffOfASizeLimit`.
- **Cost:** A longer `--retention` that comes with the upgrade admits older samples only once every node is below 70% of its size limit (gaps/04; `TestRetentionRaisedWithTheUpgradeWaitsForFreeSpace` tests this limit). The fix stays, because that refusal is explicit, and version 1 leaves nothing that tells the two cases apart.

## Why that cost is a limit

Take two clusters of f86673b with the same writes, each stopped after a checkpoint with one day of samples and its nodes at 80% of `--retention-size`.

1. One ran with `--retention 1d`, and never reached its size limit.
2. The other ran with `--retention 5d`, and its size limit expired the same samples.

That release saves the cutoff, but neither its flags nor the cause, so both leave the same state. Both restart on a later release with `--retention 5d` and the same size limit, and get an import that is two days old. The documented rule accepts it in the first history, and refuses it in the second, where it would be acknowledged and expire again. No function of the saved state gives both. The refusal is explicit and loses nothing; it ends once every node is below 70%, or `--retention-size` is raised. A model that did not write this proof checked it.

## A report that was not reproduced

One earlier run saw 22% more samples expire at the restart of the first upgraded node. Four rolling upgrades from 7a90b46, on three or four nodes at their size limit, expired no further sample at any restart. Three control runs without an upgrade expired at most 0.3% more. A possible cause, not confirmed: a stop writes the newest samples to files, which can cross the limit, and one expiry of whole blocks frees up to 30% of it.

That mechanism exists: in `TestSmallCheckpointOverTheSizeLimitExpiresAWholeBlock`, a checkpoint of one scrape expires a fifth of the samples. The node's next regular checkpoint would do the same, so the restart only makes it earlier. Whether it caused that report is unknown.

**Undone:** preferring whole blocks only if they cost a sixteenth of the limit more, instead of a quarter. That test then lost 2.6% instead of 20%. But the space then returns only by a rewrite of the oldest blocks, for which a full disk has no room, and the runbook's remedy for one relies on whole blocks. Every cluster at its limit would also rewrite those blocks up to eight times.
