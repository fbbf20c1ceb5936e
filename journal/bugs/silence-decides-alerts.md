# The silence of a producer fired or resolved its alerts

- **Found by:** a model's independent test, known-rules/28, rules/31, steps/03 and steps/07.
- **How it showed:** A condition held for 30 s of `for: 1m`, and the sender then buffered for 150 s. The alert fired, and wrong `ALERTS` samples stayed. A new producer's alert resolved when its third request was late.
- **Cause:** After 90 s of silence every present row counted, also one that came from the lookback. A producer was expected back only after three requests.
- **Fix:** Unless the rule can test for missing samples, a silent producer's row advances none of its alerts. The steps of the silence are replayed when it returns or is forgotten, also those with no alert, and after a takeover. A producer with an interval but fewer than three requests counts as silent for 90 s. **Still open:** such a row can start an alert, and one without `job` also advances it, so a spike just before a fault pages falsely (steps/07).
- **Failed attempt:** Letting such rows start no alert fixed steps/07, but [a dead host then did not page](silent-producer-starts-no-alert.md), so it was undone. The first fix missed tests for silence that subtract a total or compare two offsets (steps/03). `canDetectSilence` is a guess from the syntax: `1 - rate(x[5m]) > 0.9` can be either kind, and counts as none.
- **Test:** `TestBacklogAfterSilenceGivesTrueNotifications`, `TestPendingAlertOfEndedProducerFiresWithItsTrueTime`, `TestCanDetectSilence`, `TestOneOffPushIsNotExpectedBack`; `steps/07` in test/known is the expected failure.
- **Cost:** If a producer ends without stale markers, an alert that is pending fires up to 10 minutes late, and `ALERTS` gets its alerts' samples as late. The end of a one-off push's alert is up to 90 s late. Each rule replays a forgotten producer's steps once.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it. The false alert of steps/07 is [a limit](limits-of-waiting.md).
