# An upgrade after a rollback ignored changed rule files

- **Found by:** a model's independent test, operators/03.
- **Showed as:** A node got a new binary and new rules, was rolled back, and got both again. The old rules stayed.
- **Cause:** Release f86673b updates `rules-digest`, but not `rule-files-digest`. The stale file equaled the new rules' digest, so the start concluded that only flags had changed.
- **Fix:** `rule-files-digest` also holds the content of `rules-digest`, and counts only while the two agree. It is written last: in the other order, a crash between the writes made a restart publish outdated files (recounts/05).
- **Test:** `TestUpgradeAfterARollbackPublishesChangedFiles`, `TestFilesDigestIsNotWrittenBeforeTheDigest`.
- **Still open**, as a regression: after such a crash, a start with other flags publishes the node's files (gaps/03; `TestChangedFlagAfterACrashBetweenDigestWritesUndoesAReload`). The fix stays, because the old bug needed no fault. f86673b would take one file with both digests for changed rules.
- **Cost:** The content of that unreleased file changes.

**Later.** From cluster version 3 on, the digest is [committed with the rule set](../rule-loads.md), which closes the open part. `TestRestartAfterAnInterruptedReloadUndoesNoLaterReload` replaces its expected failure.
