# A full disk at a start was taken for corruption

**Found by** a model's independent test, keeping/15.

**Symptom.** The conversion of an old index ran out of space. The replica counted as corrupt until a restart, and three such nodes waited for each other's repair.

**Cause.** Every error of opening a state machine started a repair.

**Fix.** A system error other than a missing or unreadable file is retried every 2 s, at a start and after a snapshot. The replica reports the error and does not lead meanwhile.

**Test.** `TestOpenIsRetriedAfterAFullDisk`. **Cost.** None.
