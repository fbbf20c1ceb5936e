# One series of very wide histograms exceeded the memory limit

- **Found by:** a model's independent test.
- **How it showed:** One client sent 140 native histograms of 300,000 buckets to one series, one request of 300 KB at a time. A node with `--memory-limit 256MiB` peaked at 687 and 979 MiB.
- **Cause:** A frame of a block has 128 samples, whatever their size, and a merge holds four frames of a series in several copies. No limit bounded the buckets of one histogram.
- **Fix:** A write may have one bucket per histogram for each 32 KiB of `--memory-limit`. That is 8,192 on such a node, or 32 powers of two at the highest resolution; the usual client limit is 160. With six series of 1,500 histograms at that limit, the node peaked at 168 MiB.
- **Rejected:** Shorter frames for wide histograms. Every reader finds a sample's frame by a division, so that is a new block format. A lower resolution, as Prometheus's scrape limit gives, would change saved values silently.
- **Imports** with the admin token were exempt at first, and so could still exceed the limit. They now get the same refusal (`TestAdminImportRefusesHistogramsThatTheMemoryLimitCannotMerge`).
- **Not limited:** The sums that recording rules compute, and restores, since what was stored must come back. A limit there would refuse such sums on a node of the source's own size, and a restore by files reads no sample. `TestRestoreIntoASmallerNodeAdmitsHistogramsOfAnyWidth` is an expected failure.
- **Test:** `TestHistogramBucketsAreBoundedByTheMemoryLimit`.
- **Cost:** A wider histogram gets 400.
