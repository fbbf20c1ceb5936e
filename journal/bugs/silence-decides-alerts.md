# The silence of a producer fired or resolved its alerts

- **Found by:** a model's independent test, known-rules/28 and rules/31.
- **How it showed:** A condition held for 30 s of `for: 1m`, and the sender then buffered for 150 s. The alert fired, and wrong `ALERTS` samples stayed. A new producer's alert resolved when its third request was late.
- **Cause:** After 90 s of silence every present row counted, also one that came from the lookback. A producer was expected back only after three requests.
- **Fix:** Unless the rule can test for missing samples, a silent producer's row advances none of its alerts. The steps of the silence are replayed when it returns or is forgotten, also those with no alert, and after a takeover. A producer with an interval but fewer than three requests counts as silent for 90 s.
- **Test:** `TestBacklogAfterSilenceGivesTrueNotifications`, `TestPendingAlertOfEndedProducerFiresWithItsTrueTime`, `TestCanDetectSilence`, `TestOneOffPushIsNotExpectedBack`.
- **Cost:** If a producer ends without stale markers, an alert that was pending fires up to 10 minutes late, and `ALERTS` gets its alerts' samples as late. The end of a one-off push's alert is up to 90 s late. Each rule replays a forgotten producer's steps once.
