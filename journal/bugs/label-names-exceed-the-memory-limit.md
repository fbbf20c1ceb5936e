# Distinct label names exceeded the memory limit

- **Found by:** a model's independent test.
- **Showed as:** A tenant within its limit of 20,000 series sent 200 distinct label names in each. A node with 256 MiB took 273 to 441 MiB, and in some runs refused all tenants' writes for two minutes. The same texts as values passed.
- **Cause:** Every segment of the index copied its names to the heap, in no account. A merge held those of all its inputs twice more, and was bounded only by series and by 256 MiB of files.
- **Rejected:** An account for the names would refuse all tenants' writes for as long as the series are active. A limit on names would let one tenant use them up. A weak pointer would decode millions of names for each query.
- **Fix:** A segment with over 4,096 names reads them from its file, through one offset for each 32. Segments merge only up to 65,536 names together.
- **Result:** The script's peak fell from 299 to 170 MiB, and from 104 to 44 MiB after a restart, in one run each.
- **Cost:** Reading the labels of such a segment allocates each name. Not measured.
- **Tests:** `TestSegmentWithManyLabelNamesLeavesThemInItsFile`, `TestMergesOfSegmentsHaveBoundedLabelNames`.
