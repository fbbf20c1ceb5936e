# One slow fsync every 30 s kept partitions at two copies

**Found by** a model's independent test, replication/02.

**Symptom.** A ready node with one fsync of 6 s every 30 s never received a replica, even as the only destination. Status said that it could not write.

**Cause.** A regression: the rule that moves avoid a node with a storage fault also counted a slow disk, which is reported for 30 s after each slow write.

**Fix.** A slow disk makes a node the last choice within a zone and excludes it from balancing, but abandons no move. A write that has been pending for 30 s still counts as a fault. The coordinator tells the two apart by the reported text, so the report's format is unchanged.

**Test.** `TestNodeWithSlowStorageIsTheLastChoice`, and the checks of `IsTransientDelay` in `internal/replica/storage_test.go`.

**Cost.** A move to a disk that hangs is abandoned after 30 s instead of 5 s.
