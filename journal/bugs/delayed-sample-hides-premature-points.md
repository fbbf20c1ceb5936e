# One delayed sample hides the points that a cluster has stored without its backup

Open; one attempt failed.

- **Found by:** a model's independent test. Release 518354f exits with 0 too.
- **How it shows:** Senders precede the restore, and the cluster stores points whose window lacks the backup: 19 for 240. One of their samples is 5 s older than the backup's watermark. The restore exits with 0, and names no rule.
- **Cause:** `listPrematureNames` takes any input from before that watermark for a cluster that has [had the backup's samples](replacement-cluster-evaluates-alerts-without-its-backup.md) all along.
- **Failed:** Counting only the inputs from over a lateness window before the backup's watermark. The restore then named the rule, and exited with 1. But two tests failed: it also named three rules in a cluster that had all samples of the backup, and in one that had deleted them since.
- **Plan:** Compute some of the stored points again after the restore, and compare. A margin of time would only move the guess, and would fail the restore into a cluster that has been written in parallel for a short time.
- **Test:** `TestDelayedSampleHidesThePointsThatARestoreFollows` is an expected failure.
