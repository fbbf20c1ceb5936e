# An import whose newest sample is refused does not move the watermark

- **Found by:** a model, as a suspicion that another reproduced on a real node.
- **Showed as:** the newest sample of an import into a new cluster got `label-too-long`. The command reported that and exited with 1. The other samples were saved, but the watermark stayed 0, so queries were empty.
- **Cause:** the uploader holds back one sample as the progress of the import, before it knows whether the cluster accepts its series.
- **Not fixed:** it needs the newest accepted sample, and a reply names only one example of the refused ones. Three designs were rejected on reading, and none was built:
  - Resending an accepted sample as progress fails, since [a duplicate is no progress](import-stays-invisible.md).
  - Holding back a sample of every series takes unbounded memory, makes all of them active, and leaves no unit finished.
  - Validating each candidate first needs a new request, once per series at worst, and misses refusals by the partition.
- **Remedy:** the samples appear once a sender writes.
- **Test:** `TestImportWithARefusedNewestSampleIsInvisible` expects the failure.

**Closed** by [one definition of a recorded point](../recorded-points.md), which replaces the mechanisms and expected failures above. Test: `TestImportWithARefusedNewestSampleIsVisible`.
