# A backup without `--verify` reuses a damaged chunk

Open; no fix was tried.

- **Found by:** a model's independent review of the stated limits, and then reproduced.
- **How it shows:** A chunk in the target is damaged, and keeps its size. The next backup exits with 0, and cannot be restored. Scheduled backups never verify.
- **Cause:** A backup compares only the name and the size of a chunk that the target has.
- **Plan:** Each manifest saves the listed ETag, or the file's change time, of its chunks, and the next backup reads those that differ. That finds an overwritten object at no cost. Decay of the medium changes neither, so only reading every chunk finds it. Doing that by default costs a download of the whole backup in each interval.
- **Test:** `TestBackupWithoutVerifyReusesADamagedChunk` is an expected failure.
