# A replacement cluster without `--backup-target` refuses a backlog before its restore

Open; no fix is possible within the other promises.

- **Found by:** a model's reading of the code, and then reproduced.
- **How it shows:** One current sample reaches the new cluster before the restore starts. Another sender's backlog from before the lateness window then gets `sample-too-late`, which Prometheus drops.
- **Cause:** Nothing has told the cluster of a backup, so it equals any new cluster, which takes its first watermark from its first samples. The watermark never decreases, and the refusal precedes the restore.
- **Rejected:** Deferring every new cluster's first watermark for 100 s. Each first start, the demo and every test would answer nothing for that long.
- **Test:** `TestCurrentSampleBeforeARestoreRefusesTheBacklogOfOtherSenders` is an expected failure.
