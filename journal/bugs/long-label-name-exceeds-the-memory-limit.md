# A long label name in a relabeling exceeded the memory limit

- **Found by:** the first run of `TestEveryFunctionStaysWithinTheMemoryLimit`.
- **How it showed:** `label_replace` with a destination name of 900 KB over 5,000 series took a node of 256 MiB to 4.4 GiB.
- **Cause:** The bounds of relabelings counted only values. Over native histograms, Prometheus's engine built the labels with no reservation at all.
- **Fix:** A long name makes a relabeling costly, so that the evaluator that reserves for each row runs it. That counts names too, and also precedes Prometheus's engine.
- **Test:** `TestLongLabelNamesOfARelabelingCountTowardTheMemoryLimit`.
- **Cost:** A relabeling over native histograms builds its labels twice.
