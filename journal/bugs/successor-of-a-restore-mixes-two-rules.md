# The successor of a replaced restore mixed the points of two rules

- **Found by:** a model's reading of the code, and then a test.
- **How it showed:** A restore was killed after the cluster had adopted its rules, and a sender wrote. The restore of a later backup exited with 0. The target's rule had another interval and expression, and for 18 minutes every fourth point was the source's.
- **Cause:** A later backup of the adopted source was exempt from `import-premature`, since its points are those of the adopted rules. But the target's own rule takes over at the first backup's watermark.
- **Fix:** The exemption does not apply to an adopted name that another rule has taken over.
- **Test:** `TestSuccessorOfAReplacedRestoreMixesNoPointsOfTwoRules`.
- **Cost:** That restore is refused before it sends a sample, as in release 518354f. Empty data directories avoid the wait.
- **Not covered, from reading only:** A rule that only the source has changed or added between the two backups.
