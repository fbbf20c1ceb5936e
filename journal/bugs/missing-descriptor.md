# A missing `checkpoint` file was taken for a new group

**Found by** a model's independent tests, core/03 and known-core/06.

**Symptom.** A single node founded the group again, deleted its intact blocks and answered without them. For the metadata group, epochs and the watermark restarted.

**Cause.** No descriptor meant no replica, whatever else was on the disk.

**Fix.** A state directory or a log record of the group proves that a descriptor existed. The replica then fails as with a corrupt descriptor, and nothing is deleted. Without peers it also keeps the log, so restoring the file restores the replica. A group of one founder is not founded on a node whose log is damaged, which covers a missing `replicas` directory.

**Test.** `TestEachFileMissingOrDamaged`. **Cost.** None.
