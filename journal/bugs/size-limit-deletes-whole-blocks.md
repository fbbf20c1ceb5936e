# A small excess over `--retention-size` deleted a whole import

- **Found by:** a model's independent tests, keeping/09 and known-core/26.
- **Showed as:** 11% over the limit, 0 of 2,856,000 imported samples stayed. In a new cluster the limit had no effect until the import ended.
- **Cause:** the cutoff was rounded up to the end of a block, and every block of a series-major import spans all of it. There was no cutoff without a watermark.
- **Fix:** one cutoff is computed over all replicas of a node. If whole blocks would cost over a quarter of the limit more than necessary, it comes from 512 timestamps of each block, weighted by bytes. Linear interpolation was rejected: it deletes nearly all of a block that is dense at its start. Such a block is rewritten once an eighth of it has expired. A first attempt counted expired samples as freed, and so left the files over the limit. The size limit applies without a watermark.
- **Tests:** `TestSizeLimitExpiresPartsOfLongBlocks`, and `TestSizeLimitAppliesBeforeTheFirstWatermark` in `store` and `epoch`.
- **Cost:** one pass over the row table of each such block, 4 KiB for its timestamps, and rewrites of imported blocks. Not measured.
