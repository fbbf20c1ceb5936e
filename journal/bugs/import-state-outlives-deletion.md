# A repeated import skipped deleted samples

**Found by** a model's independent test, keeping/06.

**Symptom.** After a conflict, a deletion and a second import, 240 of 720 samples, with exit code 0.

**Cause.** The state file stayed after a run with refusals, and knew nothing of deletions.

**Fix.** It is removed once every unit has been sent. From cluster version 2 its lines also hold the cluster's count of deletions, so an interrupted import starts again after one.

**Test.** `TestImportRepeatsFinishedUnitsAfterADeletion`.

**Cost.** A rerun after refusals sends everything again.
