# An import after a restore made the other senders lose their backlog

- **Found by:** a model's independent test. Release 518354f has it.
- **How it showed:** A backup of two jobs was restored after 30 minutes, and the gap of one job was imported. The sender of the other, which was the first to write, got `sample-too-late` for 79 of 120 scrapes.
- **Cause:** The [wait for the senders of a backup](restored-senders-are-not-awaited.md) took any import for one that fills the gap of all producers.
- **Fix:** The document `restored-senders` notes how far imports have come for each listed producer. An import moves the watermark only to where the least of those can continue. Its reply names that time, and the command warns of the later samples.
- **Rejected:** Never moving the limit, which hides an import of the whole gap in a cluster without senders. Counting the import as the first sender, which gives the others 100 s, although the operator may start them only afterwards.
- **Test:** `TestImportAfterARestoreRefusesNoBacklog`.
- **Cost:** A watermark cannot both show the imported samples and accept an older backlog. So in a restored cluster without senders, those of a partial import are saved and not shown, until a sender writes or the operator makes the printed call. That applies to every import if the backup lists no producers, and `/api/v1/import` gives no warning. The command of an earlier release waits for the watermark there, and fails after 5 minutes. During the wait, each write of an import can update the document.
- **Still open:** An independent test of the fix found that the accepted backlog has no recorded points up to the end of the import, as before, when it was refused. The import still moves the start of the rules to its newest sample. Stopping that at the limit needs the comparison with steps after the watermark, or the import's own recorded series count twice. No fix was tried. `TestPartialImportAfterARestoreSkipsTheStepsOfABacklog` is an expected failure.
- **Also open:** The same test imported one metric of each host. That counts as filling the gap of the producer, so the backlog of its other metrics is refused as before. A backup lists producers, not series; the alternative is the rejected limit that no import moves. `TestImportOfOneMetricAfterARestoreEndsTheWaitForItsProducer` is an expected failure.
