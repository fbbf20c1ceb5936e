# A restore reported success for samples that expired at once

**Found by** a model's independent test, keeping/18.

**Symptom.** 30 days into a new cluster of 15: exit code 0, and half were visible. An import did the same.

**Cause.** A cluster has no cutoff before its first watermark, which these commands give last.

**Fix.** From cluster version 2 both compare their oldest sample with the cluster's at the end. A restore allows for the minutes by which it has itself moved the watermark, or every restore under an equal retention would fail.

**Test.** `TestSamplesThatExpireAtOnceAreReported`, `TestRestoreOfAFullRetentionSucceeds`.

**Cost.** A restore reads its oldest file again.

The first fix compared with the cluster's oldest sample, and so took a deduplicated sample for an expired one (a model's independent test, interfaces/10). It now compares with the retention cutoff (`TestImportOfAPairReportsNoExpiry`).
