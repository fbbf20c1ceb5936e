# A full target was never pruned

- **Found by:** a model's independent test.
- **Showed as:** a bucket had reached its quota. The operator deleted the manifest whose chunks took most of it, as the docs say, and every backup still failed.
- **Cause:** pruning followed only a successful backup, and needs to write a lock itself.
- **Fix:** after a refused write, a backup with `--keep` calls `FreeSpace`, and tries once more if that has deleted anything. It deletes no manifest, and keeps what this run has uploaded. If even the lock is refused and no other lock exists, it first deletes the largest unused chunk without one.
- **Remains:** that one deletion is not [retired](late-deletion-damages-a-later-backup.md), since nothing can be written. A store that reports being full with status 500 is not recognized.
- **Test:** `TestTargetThatIsTooFullForALockIsFreed`.
