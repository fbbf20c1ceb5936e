# A flapping link kept a snapshot from ever finishing

**Found by** a model's independent test, faults/03.

**Symptom.** A replacement node never became ready while its link to the leader was cut for 5 s of every 10 s.

**Cause.** An interrupted transfer deleted its incomplete file, so a file that took longer than the link stayed up never arrived. Each attempt also hashed all complete files again.

**Fix.** The next transfer continues a partial file, and skips the files that this process has already verified. The whole file's checksum still decides.

**Test.** `TestInterruptedSnapshotContinuesWithinAFile`. **Cost.** None. A restart of the receiver still starts over.
