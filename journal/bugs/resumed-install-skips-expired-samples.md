# A resumed install did not restore the samples that had expired

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a restore by files into too short a `--retention` was killed after its installs, and old samples expired. After the retention was raised, the second run printed "Restored 1,800 samples", and the cluster had 600.
- **Cause:** an installed partition counted as complete for as long as the restore was unfinished.
- **Fix:** the [claim](restore-mixes-two-backups.md) saves the cluster's history ID after the installs. It changes with each deletion, lowered cutoff and forced recovery. If it differs, or is missing in a cluster that has a watermark, the next run also sends the samples of the installed partitions, except those of pending deletions.
- **Rejected:** taking the ID before the installs: they delete the source's rule state, and so change it.
- **Test:** `TestResumedInstallRestoresTheSamplesThatItHasLost`.
- **Cost:** such a run has the speed of a restore by samples.
