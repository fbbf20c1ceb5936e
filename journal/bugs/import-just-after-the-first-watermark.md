# An import just after the first watermark, or beside a store, loses recorded samples

Fixed if the store has ended. Open if it is in flight.

- **Found by:** a model's independent test of [an undone fix](import-before-the-first-watermark-skips-a-sender.md), which made an import begin at the first watermark.
- **How it showed:** A cluster has a recording rule, and imports the raw and the recorded samples of a Prometheus with the same rule. The import exits with 0, and some steps have neither an imported sample nor a point. There are two triggers:
  1. It begins half a second after a new cluster's first write, and lacks 60 of 240 steps. Ten seconds later, the same import is complete.
  2. It coincides with a store of the name. That happens every 5 minutes, and every few seconds during a backlog.
- **Cause:** `OmitRecordedSamples` drops the samples of the steps after the name's boundary at which the rule has a point, and it computes those points with the imported inputs. The recorder can have stored the same steps from an epoch without those inputs. The import read the boundary from markers that are cached for a pane, and so missed such a store. In the first trigger it missed the first boundary, without which a rule starts 10 minutes before its oldest input, an imported one.
- **Fix:** The comparison uses the markers of its own epoch. That costs an import with recorded names one read of the markers per epoch.
- **Tests:** `TestImportJustAfterTheFirstWatermarkKeepsRecordedSamples` and `TestImportJustAfterAStoreKeepsRecordedSamples`. The first was an expected failure.

## Measurements

One node, as a separate process:

| Case | Before | After |
|---|---|---|
| First trigger | 60 of 240 steps lost, in every run | None lost, in 7 runs |
| Second trigger, 15 imports per run | 13 of 45 imports lose 1 to 8 steps | 0 of 105 |
| The same, with random pauses between the imports | 8 of 15 lose 1 to 15 | 0 of 30 |
| The same, with 5,000 recorded series, on busy cores | 5 of 15 lose 9 to 19 | 1 of 15 loses 11 |

## Still open: a store in flight

A store that has read its epoch before the imported inputs, and whose boundary is not published at the comparison, still causes the loss. From reading the code, so does the write of a first boundary. The slower the store, the likelier that is, as in the last row above. The raw samples are saved. A second import finds those steps stored without a point of the series, and saves the samples.

- **Plan, not tried:** Before the comparison, commit the epoch of the inputs as the oldest from which points may be stored, and fence the writes, as a deletion does through `getStoreLimit`. Every node must honor that, so it needs a cluster version.
- **Test:** `TestImportDuringAStoreLosesRecordedSamples` is an expected failure. It runs the recorder itself, with the earlier epoch, so it does not depend on timing.
