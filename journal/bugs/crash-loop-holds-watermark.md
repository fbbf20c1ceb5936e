# Repeated short outages held the watermark of a current fleet

- **Found by:** a model's review of changed tests. It came with the [fault window](faults-count-against-senders.md).
- **Showed as:** With 3 s of outage in every 33 s and no producer missing, a watermark up to 114 s old (simulated; f86673b: 21 s). With 60 s between outages it stays under 30 s.
- **Cause:** Each fault has a hold (`faultHold`) for 9 minutes of serving time while faults continue, whether or not a sample is known to be missing. With the outages, that exceeds the lateness window.
- **Fix:** Outages of up to 30 s that take at most a quarter of the time count toward the 9 minutes (`Tracker.isMostlyServing`). The holds of faults, silent producers and unfilled gaps then end before they would stop the watermark.
  - Failed: removing the hold of a fault. It alone protects a series that began during a fault, and `TestNoFaultCountsAgainstASender` fails.
  - Failed: the share alone, whatever the length. A blocked sender's outage starts late, so seed 5552 lost samples.
  - In a heavier crash loop the watermark still waits, because a sender's every retry can meet an outage, and [both cannot hold](minority-holds-watermark.md).
- **Test:** `TestRepeatedShortOutagesDoNotHoldTheWatermark`, as in f86673b again, and `TestRepeatedShortOutagesDoNotHoldTheWatermarkForARebootedHost`.
- **Cost:** A sender whose every retry meets one of those outages has the lateness window, instead of up to 2 minutes more.
