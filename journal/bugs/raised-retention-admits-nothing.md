# Raising `--retention` admitted no older sample

- **Found by:** a model's independent tests, keeping/10 and membership/17.
- **Showed as:** an import was refused with "raise --retention", also after that flag was raised.
- **Cause:** the cutoff never decreased, in the coordinator and in the store.
- **Fix:** the coordinator lowers the cutoff once every partition has the last barrier and, if a size limit has set it, every node is below 70% of its limit. A new kind of barrier then deletes everything before the old cutoff, since replicas differ in which expired samples are still on disk. Checkpoints and compaction keep the lowest cutoff of any readable epoch.
- **Tests:** `TestRaisedRetentionLowersTheCutoff`, `TestLowerCutoffAdmitsSamplesAndRestoresNone`, and `TestRandomHistoriesMatchTheModel`, which now changes the retention at random.
- **Cost:** a command kind of cluster version 2. A lower cutoff invalidates all tiles once, as a deletion does.
