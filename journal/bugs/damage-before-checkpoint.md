# Damage before a file's first checkpoint spread to every replica

**Found by** a model's independent test, core/06.

**Symptom.** A bit flipped in a merged block that no checkpoint listed yet. The scrub passed the file and snapshots copied it, until no intact copy was left.

**Cause.** The reference hash came from reading the file back, without its page checksums.

**Fix.** A checkpoint verifies the page checksums of each new file after hashing it, and a failure starts a repair. For files that earlier releases listed, the receiver of a snapshot verifies them too, and the scrub does once after each start.

**Test.** `TestFileDamagedBeforeItsCheckpointIsRepaired`, `TestDamagedFileWithAMatchingHashIsNotCopied`, `TestVerifyFileDetectsEachFlippedByte`.

**Cost.** One more pass over each new or received file, and over each file in its first scrub; not measured.
