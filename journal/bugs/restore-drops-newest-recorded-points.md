# A restore dropped the newest recorded points

**Found by** a model's independent test, keeping/02.

**Symptom.** 21 of 27 points, with exit code 0.

**Cause.** The end of the range was that of the last file, but `recorded.pages` is the first.

**Fix.** The end is the newest time of any file.

**Test.** `TestRestoreKeepsRecordedPointsAfterTheLastSample`.

**Cost.** None.
