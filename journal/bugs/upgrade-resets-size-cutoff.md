# The upgrade reset the cutoff of `--retention-size`

- **Found by:** a model's independent test, operators/04.
- **Showed as:** After the upgrade from f86673b, a node at 97% of its limit accepted an import of expired history.
- **Cause:** Cluster version 1 does not record that a size limit has set the cutoff, so version 2 lowered it without the check for free space.
- **Fix:** A cutoff from version 1 counts as that of a size limit until it next changes.
- **Test:** `TestUpgradeKeepsTheCutoffOfASizeLimit`.
- **Cost:** A longer `--retention` that comes with the upgrade admits older samples only once every node is below 70% of its size limit (gaps/04; `TestRetentionRaisedWithTheUpgradeWaitsForFreeSpace` is the expected failure). The fix stays, because that refusal is explicit, and version 1 leaves nothing that tells the two cases apart.
