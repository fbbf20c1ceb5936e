# Imports before the first sender doubled or skipped recorded points

A model's independent test found all four. Release 518354f has them. Until a sender writes, each import moves the start of the recording rules past its samples, and was therefore not compared with their unstored steps.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore into an empty cluster, the import of a Prometheus with the same rule exited with 1, and doubled a short series | The move stores the backup's points, and the comparison read the epoch before that. An import that ends before the backup moves nothing, and met those points unstored | The move waits for an epoch with its points. Until then, the adopted steps are compared | `TestImportDoublesNoAdoptedPoint` |
| A running Prometheus was imported again after 90 s, and the new points counted twice | The start stops at the time of the first import | From there on, an import is compared and marked as beside senders | `TestRepeatedImportOfARunningServerDoublesNoPoint` |
| Of two concurrent requests to `/api/v1/import`, the older history ended last, and the rules ran over the newer: 960 points for 480 | Before the first watermark, the end of an import replaces the provisional start, and so replaced that of the other | The start saves the newest end, `importedThrough` | `TestImportOfOlderHistoryThatEndsLastLowersNoStart` |
| A sender that continued a second import had 1 recorded point for 20 samples | Each write rounded the start up to 5 minutes | It rounds to a pane | `TestRulesRecordTheSenderThatContinuesASecondImport` |

- **Rejected:** Comparing every such import with the unstored steps. With a query offset it would omit samples at steps that a later move drops. Lowering the start at the end of an import, which cannot tell its own rounding from the start of a restore or of a concurrent import.
- **Cost:** One wait for an epoch after a restore. A second import in time order can change the start once for each 15 s of its samples instead of each 5 minutes, and at most once for each write. Not measured.
