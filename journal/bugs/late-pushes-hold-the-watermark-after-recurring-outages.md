# Late pushes hold the watermark after recurring outages (open)

- **Found by:** a model's independent test, on real nodes. Jobs push at random times, a third of their samples up to 200 s late, and the cluster is down for 20 s of each of 7 minutes. Release 4df59eb has it too.
- **How it showed:** the watermark stood, and was old until 225 s after the last outage, so other tenants' instant queries got 503.
- **Cause:** the pushes began 40 s before the first outage. The usual age of a producer's writes is measured only while no fault may have delayed them, so it stayed at 125 s for one of the 24. Each of its later pushes with an age of 125 to 200 s counted as a backlog that is arriving, and renewed all its gaps. In the simulator, 6 of 20 seeds show the bug, with ages of up to 246 s. None does if the pushes begin 2 or 5 minutes earlier.
- **Test:** `TestRecurringOutagesHoldTheWatermarkForLatePushes` is an expected failure.

Two fixes let an irregular producer's usual age grow during faults. Both learn the ages of a true backlog too, and then refuse it, so neither was kept.

| A write raises the usual age if | Seeds of 20 that show the bug | Histories of `TestSurvey` with a refusal |
|---|---|---|
| It exceeds it by at most an eighth | 0 | 346 of 40,000, instead of 139 |
| It is from over 30 s before the first fault, and has at most twice that age | 1 | 131 of 6,000 with slow senders, instead of 37 |
