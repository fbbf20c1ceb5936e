# A disk that fills again after a release has no reserve (open)

- **Found by:** a model's test of [another fix](released-reserve-ignores-freed-space.md).
- **Shows as:** three nodes on disks with about 20 MiB beside a 20 MiB `--retention-size` expired samples and resumed. Ninety seconds later two were full again, and stayed so for the remaining minute of the test.
- **Cause:** a release that ends through expiry or its timeout deletes `disk-reserve`. The file grows again only once twice its size is free. The timeout also runs while the node is down.
- **Failed attempt:** every release lasted until the reserve could be refilled. That took the space that compaction needs, so the same nodes stopped about every 40 s, and took writes for under a third of the test. The disk is too small for its limit either way.
- **Test:** `TestDiskThatFillsAgainAfterAReleaseHasNoReserve` in internal/coordinator, an expected failure.
- **Remedy:** free other space or enlarge the disk, and lower `--retention-size`.
