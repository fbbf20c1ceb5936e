# The loss of the end of the log was not detected

**Found by** a model's independent tests, known-core/04 and known-core/05.

**Symptom.** A single node without its newest segment, or with a flipped bit in its last frame, served without acknowledged samples.

**Cause.** Only a later frame or segment proved that an earlier one had been durable.

**Fix.** The file `log-extent` records the first segment and the durable end, after each fsync. A log that is shorter is corrupt. The next segment's number and header keep that evidence for later starts, and an only voter keeps its log until an operator acts. A marker frame after each fsync was rejected, because it vanishes with the segment.

At first the extent was not synced for each frame, so damage to the frames of the 30 s before a power loss still passed for a torn write. It is now synced after each frame that has a record of an only voter, before the acknowledgement (`TestOnlyVoterDetectsDamageToItsLastFrameAfterAPowerLoss`). That doubles a single node's fsyncs, which it issues once per flush. The two cannot overlap: an extent that is ahead of a torn frame would turn an ordinary power loss into an error. Groups with peers pay nothing, since I1 covers them. An old copy of a whole single-node directory cannot be detected.

**Test.** `TestEachFileMissingOrDamaged`, `TestDamagedLogIsReportedAfterOtherGroupsHaveWritten`.

**Cost.** One 21-byte write for each frame and one fsync for each segment; not measured. Earlier releases ignore the file.
