# Late pushes hold the watermark after recurring outages (open)

- **Found by:** a model's independent test, on real nodes. Jobs push at random times, a third of their samples up to 200 s late, and the cluster is down for 20 s of each of 7 minutes. Release 4df59eb has it too.
- **How it showed:** the watermark stood, and was old until 225 s after the last outage, so other tenants' instant queries got 503.
- **Cause, not traced:** it stands at about the first fault minus the usual delay plus the lateness window, so the oldest gap seems to stay open through all faults. Pauses interrupt the measurement of the usual delay, so late pushes may count as a backlog that is arriving.
- **Fix:** none was tried. The [deadline](irregular-producer-holds-the-watermark-for-good.md) bounds the hold, but late pushes renew it for their delay.
- **Test:** `TestRecurringOutagesHoldTheWatermarkForLatePushes` is an expected failure.
