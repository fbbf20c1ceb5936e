# A series that began in an outage is refused while its producer catches up (open)

- **Found by:** a model's independent review of the [documented limits](../watermark-limits.md), and then shown in the simulator.
- **How it showed:** after an outage of 20 minutes, a sender delivers its known series in order, at twice the clock's rate. A series that began in the outage's second minute comes 8 minutes after the restart, and gets `sample-too-late`.
- **Cause:** that series leaves no gap, so the watermark follows the others.
- **Test:** `TestUnseenSeriesIsRefusedWhileItsProducerCatchesUp` is an expected failure.

## Attempt

A producer in a confirmed catch-up held the watermark at the start of the faults, until its newest scrape had passed the end of the long outage.

| Simulated history | Unchanged | Attempt |
|---|---|---|
| The series comes after 8 minutes | Refused | Accepted |
| After 12 minutes, while the producer still catches up | Refused | Refused |
| An outage of 10 hours, and senders at 10 times the clock's rate: the watermark's age 50 minutes later | 150 minutes | 640 minutes |
| An outage of an hour, and senders at 20 times that rate, whose samples over 5 minutes ahead of the watermark are postponed: time until it is current | 250 s | 1,439 s |

The last row is a [deadlock](../write-limits.md) that only the timeout of the catch-up ends. Once deltas, ownerships or pairs fill their share of the memory, such samples get `write-window-full` until the watermark advances, and the attempt makes the watermark wait for them. An ordinary backlog in time order would then get 503 for many minutes, and a sender with a limit on its retries would drop it. That is worse than the bug, which needs a sender that holds back a whole new series, so the attempt was not kept.

A hold for the whole catch-up would also accept the series of the second row. It has the same deadlock, and `TestWatermarkFollowsTheSlowCatchUpOfAnExporter` forbids it.
