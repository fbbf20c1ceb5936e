# Computed labels exceeded `--memory-limit`

**Found by** a test written for the [pool of labels](../label-pool.md).

**Symptom.** Two clients sent summaries such as `count(sum by (computed) (label_replace(wide, "computed", ...)))` over 10,000 series. A node of 256 MiB
peaked at 250 MiB with 200 summaries of 200-byte values, and at 283 to 306 MiB with four of 21,000-byte values.

**Cause.** A table counted 160 bytes per group, whatever its labels. Stored values can have thousands, and a relabeling can copy them seven times. The tables of a
batch also stayed alive until all were merged, and reserved work never waited for the collector.

**Wrong guess.** The pane close was suspected. A heap profile showed the planned fill of about ten summaries, whose groups had been underestimated.

**Fix.** An evaluation reserves the part of each new label set that a table does not count: for groups, rows and members of a top-k. It encodes them in batches of
256 KiB, not a shard at a time. The merge counts the growth of its dictionaries and releases each table at once. Both wait for the collector as reads do, and so
does the copy to tiles. On busy cores the 200 summaries peaked at 221 to 237 MiB without that last wait, and at 212 to 221 with it (four runs each).
A later run beside the other memory tests reached 233, so that gain is uncertain. The heap guard acts at 205.

**Test.** The five cases of `TestNodeStaysWithinItsMemoryLimit` with "computed" in their names. The three long ones failed before; they are now refused.
