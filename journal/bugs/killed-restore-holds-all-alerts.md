# A killed restore into an empty cluster holds all alerts for 10 minutes

Open; no fix was tried.

- **Found by:** a model's reading of the code, and then a test.
- **How it shows:** The command is killed during its download. An alert over a metric that the backup lacks waits, and says so in the rules API, until the lease of the restore expires or another run ends.
- **Cause:** The lease names the backup's series only after the download, so until then it selects all. A failed command narrows it; a killed one cannot.
- **Why it stays:** The cluster cannot tell a killed command from one that retries for 5 minutes, and an early release would page from a part of the samples. The fix is a list of names, jobs and instances in each manifest, which is a new format.
- **Test:** `TestKilledDownloadHoldsAnUnrelatedAlert` is an expected failure.
