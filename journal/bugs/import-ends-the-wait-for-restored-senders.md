# An import after a restore made the other senders lose their backlog

- **Found by:** a model's independent test. Release 518354f has it.
- **How it showed:** A backup of two jobs was restored after 30 minutes, and the gap of one job was imported. The sender of the other, which was the first to write, got `sample-too-late` for 79 of 120 scrapes.
- **Cause:** The [wait for the senders of a backup](restored-senders-are-not-awaited.md) took any import for one that fills the gap of all producers.
- **Fix:** The document `restored-senders` notes how far imports have come for each listed producer. An import moves the watermark only to where the least of those can continue. Its reply names that time, and the command warns of the later samples.
- **Rejected:** Never moving the limit, which hides an import of the whole gap in a cluster without senders. Counting the import as the first sender, which gives the others 100 s, although the operator may start them only afterwards.
- **Test:** `TestImportAfterARestoreRefusesNoBacklog`.
- **Cost:** A watermark cannot both show the imported samples and accept an older backlog. So in a restored cluster without senders, those of a partial import are saved and not shown, until a sender writes or the operator makes the printed call. That applies to every import if the backup lists no producers, and `/api/v1/import` gives no warning. The command of an earlier release waits for the watermark there, and fails after 5 minutes. During the wait, each write of an import can update the document.
- **Still open:** An independent test of the fix found that the accepted backlog has no recorded points up to the end of the import, as before, when it was refused. The import still moves the start of the rules to its newest sample. Stopping that at the limit needs the comparison with steps after the watermark, or the import's own recorded series count twice. `TestPartialImportAfterARestoreSkipsTheStepsOfABacklog` is an expected failure.
- **Also open:** The same test imported one metric of each host. That counts as filling the gap of the producer, so the backlog of its other metrics is refused as before. A backup lists producers, not series; the alternative is the rejected limit that no import moves. `TestImportOfOneMetricAfterARestoreEndsTheWaitForItsProducer` is an expected failure.

## Attempts at the open cases

Both have one cause: an import is taken for proof that no sender continues from before its end. Two attempts ran on real nodes, with a gap of 120 scrapes. Neither was kept.

- **A:** While senders are awaited, an import never moves the limit, and is planned as in a cluster with senders.
- **B:** An import that the limit stops moves the start of the rules only past its own samples of recorded names.

| Case | Without either | A | B |
|---|---|---|---|
| One metric of a host is imported: refused scrapes of the other | 79 | 0 | 79 |
| The raw gap of one job is imported: points of the other's backlog | 0 | 120 | 120 |
| The same with its recorded series | 0 | 120 | 0 |
| The raw gap, and then its recorded series in a second import | Saved | `import-premature` | `import-premature` |
| Only a recorded series is imported: its samples | 119 | 19 | 119 |

So A fixes both, but silently loses imported samples: the comparison takes every sample after the held watermark for a step of the rule, which has no inputs there. B fixes only an import without recorded series, and refuses a second import that works today. A fix needs a start for each series, or the markers of replaced points also after the watermark.
