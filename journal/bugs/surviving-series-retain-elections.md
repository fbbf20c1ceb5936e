# Surviving series retained the elections of ended ones

- **Found by:** a model's independent test, storage/06.
- **Showed as:** under steady churn of a sender with a replica label, a 256 MiB node refused all writes with `memory-in-use` at about 15,000 live series.
- **Cause:** elections were freed only by whole pages of 128 series IDs, so one live series retained 13 KB.
- **Fix:** pages are sparse, and each election expires on its own.
- **Test:** `TestLiveSeriesRetainNoOtherElections`.
- **Cost:** a bit count for each sample, and one scan of each page per lateness window, or per watermark while it has a slowly scraped series. Not measured. The elections of cluster version 1 are unchanged.
