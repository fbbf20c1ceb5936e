# `--partition-label __name__` gave wrong answers

- **Found by:** a model's independent test, answers/08.
- **Showed as:** 2 for 6, and an empty join.
- **Cause:** Grouping on the partition label was taken to keep rows in their partition, but most functions drop `__name__`, `__type__` and `__unit__`.
- **Fix:** With such a partition label, partitions combine no series, and evaluate only selectors that fix its value.
- **Test:** `TestMetadataPartitionLabelKeepsOtherPartitionsApart` in internal/compiler.
- **Cost:** Under that setting, other selectors read raw samples; not measured.
