# Repeated short outages hold the watermark of a current fleet

- **Found by:** a model's review of changed tests. It came with the [fault window](faults-count-against-senders.md).
- **Showed as:** With 3 s of outage in every 33 s and no producer missing, a watermark up to 114 s old (simulated; f86673b: 21 s). With 60 s between outages it stays under 30 s.
- **Cause:** Each fault has a hold (`faultHold`) for 9 minutes of serving time while faults continue, whether or not a sample is known to be missing. With the outages, that exceeds the lateness window.
- **Fix:** None. Failed: removing that hold gives 21 s, but `TestNoFaultCountsAgainstASender` fails. **Still open:** that hold alone protects a series or producer that began during a fault, and whose every retry meets another. Senders' data ranks above freshness, and [both cannot hold](minority-holds-watermark.md).
- **Test:** `TestRepeatedShortOutagesHoldTheWatermarkOfACurrentFleet` in test/known, an expected failure.
