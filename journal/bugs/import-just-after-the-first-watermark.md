# An import just after the first watermark loses recorded samples

Open; no fix was tried.

- **Found by:** a model's independent test of [an undone fix](import-before-the-first-watermark-skips-a-sender.md), which made an import begin at that moment.
- **How it shows:** A new cluster has a recording rule. Half a second after the first write of its sender, an hour of a Prometheus with the same rule is imported. It exits with 0, and 60 of 240 steps have neither an imported sample nor a point. Ten seconds later, the same import is complete.
- **Cause:** Until its first boundary is saved, a rule starts 10 minutes before its oldest input. The import reads markers that are cached for a pane, and so misses that boundary. The start then seems to follow the imported inputs, and `OmitRecordedSamples` drops samples for steps that the rule never has.
- **Plan:** Wait for the first boundary of each name, and read the markers again, as `RefreshBoundaries` does for a restore. The undone wait would then be safe too.
- **Test:** `TestImportJustAfterTheFirstWatermarkLosesRecordedSamples` is an expected failure.
