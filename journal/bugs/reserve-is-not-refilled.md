# A disk that fills again after a release has no reserve

- **Found by:** a model's test of [another fix](released-reserve-ignores-freed-space.md).
- **Shows as:** three nodes on disks with about 20 MiB beside a 20 MiB `--retention-size` expired samples and resumed. Ninety seconds later two were full again, and stayed so for the remaining minute of the test.
- **Cause:** a release that ends through expiry or its timeout deletes `disk-reserve`. The file grows again only once twice its size is free. The timeout also runs while the node is down.
- **Failed attempt:** every release lasted until the reserve could be refilled. That took the space that compaction needs, so the same nodes stopped about every 40 s, and took writes for under a third of the test. The disk is too small for its limit either way.
- **Fix:** a node with a size limit takes the first 16 MiB of its reserve whenever they are free, also in the step that ends a release. The rest still needs twice its size. A disk that is too small for its limit thus stops and resumes, instead of stopping for good.
- **Test:** `TestDiskThatFillsAgainAfterAReleaseCanExpireAgain`.
