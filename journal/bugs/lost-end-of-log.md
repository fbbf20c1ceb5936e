# The loss of the end of the log was not detected

**Found by** a model's independent tests, known-core/04 and known-core/05.

**Symptom.** A single node without its newest segment, or with a flipped bit in its last frame, served without acknowledged samples.

**Cause.** Only a later frame or segment proved that an earlier one had been durable.

**Fix.** The file `log-extent` records the first segment and the durable end, after each fsync. A log that is shorter is corrupt. The next segment's number and header keep that evidence for later starts, and an only voter keeps its log until an operator acts. A marker frame after each fsync was rejected, because it vanishes with the segment.

The extent is not synced for each frame, which would double the fsyncs. Damage to frames of the 30 s before a power loss can therefore still pass for a torn write. An old copy of a whole single-node directory cannot be detected.

**Test.** `TestEachFileMissingOrDamaged`, `TestDamagedLogIsReportedAfterOtherGroupsHaveWritten`.

**Cost.** One 21-byte write for each frame and one fsync for each segment; not measured. Earlier releases ignore the file.
