# Computed labels exceeded a small memory limit

- **Found by:** a test written for the [pool of labels](../label-pool.md), which commit `67c12f7` removed, and again by a model's independent test.
- **How it showed:** Clients sent hundreds of summaries, three times each, such as `count(sum by (computed) (label_replace(wide, "computed", "<300 digits>$1", "instance", "(.*)")) > -1)` over 10,000 series. A node of 256 MiB peaked at 283 to 322 MiB.

Heap profiles at the peaks showed four causes. Each row is one run, with the fixes above it.

| Cause | Fix | Peak, MiB |
|---|---|---|
| A table counts 160 bytes per group, whatever its labels. A pane close copies the labels of all live summaries at once, and is never refused | A history counts its bytes beyond those 160 four times, so fewer are kept | |
| A scan reserved nothing for its dictionaries | An evaluation and its merge reserve their growth, except in a pane close | 218 with eight clients of instant queries; 250 with two of range queries |
| The sample of stored series lacks a computed label, so its table was estimated at one group, and 25 of them shared one scan | A scan's size is estimated by the labels from which its grouping is computed. Prices do not change | 224, and 41 of 600 queries refused |
| A dictionary tested a weak pointer to each of its histories at every sweep. Such a test during a collection keeps the object, so evicted histories stayed, and their dictionaries counted as shared and free | A counter that a cleanup decrements | 201, and none refused |

- **Wrong guess:** The last cause looked like the queue of tiles to save, or like a view of the graph. It is the only one that does not need long labels.
- **Tests:** "computed labels" and "computed groups" in `TestNodeStaysWithinItsMemoryLimit`, which are the first and the second workload of the removed test; `TestHistoryCountsTheCopiesOfLongLabels`, `TestTableOfAComputedLabelIsBoundedByItsSource` and `TestMeasuredDictionaryReleasesItsHistories`. The collector aims at 192 MiB there, so a peak near 200 is garbage.
- **Cost:** Fewer summaries with labels of over 160 bytes per group are maintained once the pool is full. A long range over a computed label may take more scans.
