# The silence of a producer fired or resolved its alerts

- **Found by:** a model's independent test, known-rules/28, rules/31, steps/03 and steps/07.
- **How it showed:** A condition held for 30 s of `for: 1m`, and the sender then buffered for 150 s. The alert fired, and wrong `ALERTS` samples stayed. A new producer's alert resolved when its third request was late.
- **Cause:** After 90 s of silence every present row counted, also one that came from the lookback. A producer was expected back only after three requests.
- **Fix:** Unless the rule can test for missing samples, a silent producer's row starts and advances none of its alerts. A row without `job` counts as such if the rule reads no other producer of that instance. The steps of the silence are replayed when it returns or is forgotten, also those with no alert, and after a takeover. A producer with an interval but fewer than three requests counts as silent for 90 s.
- **Failed attempt:** The first fix let such a row start an alert, and exempted rows without `job` (steps/07). It also missed tests for silence that subtract a total or compare two offsets (steps/03). `canDetectSilence` is a guess from the syntax: `1 - rate(x[5m]) > 0.9` can be either kind, and counts as none, because a late page is better than a wrong one.
- **Test:** `TestLastSampleOfASilentProducerStartsNoAlert`, `TestBacklogAfterSilenceGivesTrueNotifications`, `TestPendingAlertOfEndedProducerFiresWithItsTrueTime`, `TestCanDetectSilence`, `TestOneOffPushIsNotExpectedBack`.
- **Cost:** If a producer ends without stale markers, an alert that was pending, or that its last samples start, fires up to 10 minutes late, and `ALERTS` gets its alerts' samples as late. The end of a one-off push's alert is up to 90 s late. Each rule replays a forgotten producer's steps once.
