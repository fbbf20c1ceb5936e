# `--retention-size` ignored the index of expiring series

- **Found by:** a model's independent test, operations/06.
- **Showed as:** with short-lived series, a limit of 70% of the files deleted almost all history.
- **Cause:** the whole excess was taken from blocks, although most of the bytes were labels, which expire too.
- **Fix:** a block counts with the index bytes of the series that end in it. Those of series without samples count as freed.
- **Test:** `TestSizeLimitCountsTheIndexOfExpiringSeries`. The case keeps 30 of 47 hours.
- **Cost:** set operations over all blocks every 5 s while a node is over its limit. Not measured. Labels leave the disk later than their samples, so the files can exceed the limit meanwhile.
