# The upgrade renamed the buckets of text with `# TYPE`

- **Found by:** a model's independent test. No release has it: [keeping the labels of text as written](type-comment-changes-series.md) caused it.
- **Showed as:** a client pushed a histogram with `# TYPE` and `le="1"` before and after the upgrade from bbeab1f. Its buckets continued as new series, a resent push counted twice, `histogram_quantile` was wrong for a window, and `le="1.0"` selected nothing new.
- **Cause:** cluster version 6 ended the parser's rewrite of `le` and `quantile`, under which the series were stored. Client libraries always write the comment, so this was the usual case, and the bug that it fixed a rare one.
- **Fix:** the rule follows the stored series. A cluster that was upgraded, or restored from the backup of an earlier or upgraded one, keeps the rewrite for good; it is known by its OTLP identity switch. Only a cluster that begins at version 6 keeps labels as written.
- **Rejected:** always rewriting renames the buckets of text without the comment, such as a federation's. Deciding by the saved metadata of the family makes labels depend on the order of requests, and on other senders. No rule on a line alone keeps both kinds of stored series.
- **What stays:** in an upgraded cluster, the same bucket with and without the comment is two series, as in bbeab1f.
- **Test:** `TestUpgradeAndRestoreKeepTheSeriesOfTypedText`.
- **Cost:** one lookup of a document for each text import. The two kinds of cluster differ in this one rule.
