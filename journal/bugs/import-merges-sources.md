# An import merged the series of two sources

- **Found by:** a model's trial of the commands.
- **Showed:** Blocks of two Mimir tenants with equal labels, scraped 7 s apart, were imported with exit status 0. A rate of 100 became 324,100.
- **Cause:** The tenant is in `meta.json`, and becomes no label. The same happened if `--external-label` replaced the label that tells two Thanos sources apart, if the series had that label themselves, and for two Prometheus servers that scrape `localhost`.
- **Fix:** Before it sends anything, an import refuses two labeled sources whose series get equal labels. That cannot cover sources without labels, nor labels that a series overrides. So an import of several sources also reads them: where one source's series starts within another's, the other must have that timestamp. A snapshot beside its data directory passes, and so does a server beside its successor.
  The cluster also remembers each labeled source by the labels that its series got, so a second command is refused too.
- **Test:** `TestDistinctSourcesDoNotMerge`, `TestSecondTenantIsNotImportedIntoTheSeriesOfTheFirst`.
- **Cost:** An import of several sources reads them once more, or twice if they share a series, with a map entry per series.

## OpenMetrics files, and separate commands

- **Found by:** a model's independent test.
- **Showed as:** a rate of 329,403 instead of 100, with exit status 0. Either one command had the OpenMetrics dumps of two servers, or two commands had the blocks of two servers without labels.
- **Cause:** the comparison skipped text files, and nothing compared a source with the cluster's samples. The first fix had rejected that, because out-of-order blocks and filled gaps also lie between stored samples.
- **Fix:** `ListInterleavedScrapes` asks for more: both sides have a regular interval, and one has samples inside at least two regular gaps of the other. Filled gaps are not regular gaps, and events have no interval. Stored samples that the run has too are its own, so a copy or a superset passes. A partition refuses such samples with a count. The command applies the same function to text files before it sends anything.
  Overlapping blocks of one source can still look like two servers, but the command knows their source, and says so in the write. It stops saying so after a refusal; otherwise only the first of a second server's overlapping blocks would be refused. A restore says so if its backup has pending deletions, whose samples are in files of their own.
- **Rejected:** a document for each unlabeled source. A directory's path is no identity, and it would miss a source that wrote by remote write. Comparing in the command with an export of the cluster costs the cluster's size for a file of any size. The rule for blocks, that the later source starts with a timestamp of the earlier, would refuse a text file that fills gaps.
- **Wrong guess:** the option was first set beside `IsRestore`, which only writes with senders get. `TestOverlappingBlocksOfOneServerAreImportedWhole` showed it.
- **Tests:** `TestTextFilesOfTwoServersDoNotMerge`, `TestSecondServerIsNotImportedIntoTheSeriesOfTheFirst`, `TestScrapesOfASecondSourceAreRefusedAtAnyInterval`, `TestInterleavedSamplesOfOneSourceAreSaved`.
- **Cost:** one scan of timestamps for each imported run of three or more samples, from cluster version 6 on. An import of several text files reads them once more. Two files of one unlabeled sender that alternate scrape by scrape are refused, since two servers give the same bytes.

## Short and irregular series of blocks

- **Found by:** a model's reading of the fix above, and then reproduced.
- **Showed as:** two commands imported the blocks of two servers without labels. A common series of two scrapes merged, with exit status 0.
- **Cause:** only a regular interval showed a second source.
- **Fix:** the command states a fact instead. In a server's data directory, a block of a whole head, or a write-ahead log without out-of-order samples, has every sample of its source in its time range, unless another unit of that source overlaps it. A stored sample within such a *whole* run is of another source, so the partition refuses the run where the two overlap. The first form refused all of it, which would cost a server hours of an irregular series for a minute of overlap with its successor.
  Two cases pass, as before. A run that shares a timestamp with the stored samples is of their source, which may have deleted a part since. And if both sides are regular, the older rule decides, which lets a successor overlap by one scrape.
- **Wrong guess:** that every block is whole. A model's independent test filled two missed scrapes with a block of `promtool`, whose metadata equals a server's: it was refused, and in the other order 361 of 478 samples were. Now only a block beside a write-ahead log counts, and if one side is regular, only samples that double one of its scrapes are refused.
- **Format:** all bits of the write options were taken. The bit of `mergesStreams` has no meaning in a write with `FromArchive`, and there it now marks whole runs, from cluster version 7.
- **Tests:** `TestShortSeriesOfASecondServerAreNotImportedIntoThoseOfTheFirst`, `TestWholeRunIsRefusedAroundASampleOfAnotherSource`.
- **Cost:** the scan of timestamps now also runs for runs of under three samples. If an out-of-order block was imported by itself, a later command with the block that it overlaps is refused in their short or irregular series; one command with both passes.
- **No fix is possible** for OpenMetrics files, blocks outside a data directory, and `/api/v1/import`. Their author may divide one source's samples in any way, so the same bytes are valid as a second part and wrong as a second server. Nor for a series of one sample in each source, which equals a succession. `TestShortSeriesOfTwoUnlabeledServersMerge` is the expected failure.
