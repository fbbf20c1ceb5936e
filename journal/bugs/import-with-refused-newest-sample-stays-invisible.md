# An import whose newest sample is refused does not move the watermark (open)

- **Found by:** a model, as a lead that another reproduced on a real node.
- **Showed as:** the newest sample of an import into a new cluster got `label-too-long`. The command reported that and exited with 1. The other samples were saved, but the watermark stayed 0, so queries were empty.
- **Cause:** the uploader holds back one sample as the progress of the import, before it knows whether the cluster accepts its series.
- **Fix:** none was tried. It needs the newest accepted sample, and a reply names only one example of the refused ones. The samples appear once a sender writes, or the import is repeated without the refused series.
- **Test:** `TestImportWithARefusedNewestSampleIsInvisible` expects the failure.
