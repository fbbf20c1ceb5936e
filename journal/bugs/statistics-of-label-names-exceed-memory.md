# The statistics of a metric with many label names exceeded the memory limit

- **Found by:** a model's independent test.
- **Showed as:** 4,200 series with 50 label names of their own, 3 MB of text, and one `sum(m)` took a node of 512 MiB to 966 MiB.
- **Cause:** The cost model keeps a column of 8 KiB for each label name of a sample of 4,096 series, and accounts for them only afterwards.
- **Fix:** It keeps the 256 most frequent names. The same run peaks at 140 MiB.
- **Cost:** Prices ignore the rarer labels of such a metric. Answers do not depend on them.
- **Test:** `TestStatisticsOfManyLabelNamesAreBounded`.
