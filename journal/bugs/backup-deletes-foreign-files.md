# A backup deleted the files of another program

- **Found by:** a model's independent test.
- **Showed as:** a backup without `--keep` deleted every file below `TARGET/locks/` that was over 10 minutes old. A newer one made it wait, as a damaged lock does.
- **Cause:** every object below the prefix counted as a lock. Pruning likewise took any base name that began with 64 hexadecimal digits for a chunk, or for what an interrupted write had left.
- **Fix:** `listObjects`, which every listing passes, takes the exact pattern of its kind of key, and drops all others.
- **Test:** `TestObjectsOfOtherProgramsStay`.
