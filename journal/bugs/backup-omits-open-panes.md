# A backup omitted acknowledged samples

**Found by** a model's independent test, known-core/11 (KB42).

**Symptom.** A backup that started when the senders stopped had 170 of 260 samples, and exited 0.

**Cause.** It read up to the watermark, which is up to 30 s behind, and up to 10 minutes behind a fast clock.

**Fix.** From cluster version 2 it also reads the panes after the watermark. Their samples have no version, so it may get some that were saved after its epoch. Waiting for the watermark was rejected: that takes 10 minutes for one fast clock, and never ends in a cluster that holds only history. A restore waits for the watermark only up to the clock.

**Test.** `TestBackupHoldsSamplesAfterTheWatermark`.

**Cost.** One more call for each partition, and one more file.
