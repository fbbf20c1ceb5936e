# A sender of history lost samples after a pause or a 503

- **Found by:** a model's independent tests, record/08 and known-core/09; a developer's reading, KB15.
- **Showed as:** `sample-too-late` for the resend after a 503, and for the slower of two senders after a pause of 25 s, or of 5 s if they share a producer.
- **Cause:** A cluster that had never been current recorded no outages, and waited 20 s for a producer and 2 s for a second sender of one.
- **Fix:** Faults count in a history load too. A producer with three requests has 100 s of serving time, and so has a sender that trails another of its producer by 20 minutes.
  - Failed: taking any old sample for such a sender. A probe of the lateness window then held the watermark for good.
  - Failed: 100 s also when most producers are current. Ended producers then took 100 of the fault checker's 180 s at its start, and all its scenarios failed on a machine that stalled meanwhile.
  - **Still open:** a pause of over 20 s beside a current majority; a sender that starts over 5 s after the first. Nothing shows that it exists, and any longer wait delays every first answer and fails for a later start. Also one that runs at the clock's rate, which is the trace of a slow clock.
- **Test:** `TestSlowerSenderOfHistoryMayPause` in internal/watermark; the open part is `TestLateSenderOfHistoryIsRefused` in test/known.
- **Cost:** A producer that ends within the history without stale markers delays the watermark by 100 s instead of 20 s, unless most producers are current.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.

## Two senders of one producer, 5 to 20 minutes apart

- **Found by:** a model's independent test. Two senders load different metrics of one job and instance. One is 15 minutes behind, and pauses for 10 s. 9 of its 40 requests were too late.
- **Causes:** only a write over 20 minutes behind showed a second sender, since a closer one may be a late scrape. And while the faster sender kept writing, its own hold replaced the slower one's, at any distance.
- **Fix:** a write over 5 minutes behind shows one too, once three further log entries have continued it in order. The lower of the two holds applies.
- **Test:** `TestSenderOfHistoryThatTrailsAnotherMayPause`.
- **Left:** senders under 5 minutes apart. When one of them pauses, its series equal some that have ended without stale markers, and a wait for those would stop every history with churn.

## A sender that slows to the clock's rate

- **Found by:** a model's reading of the documented limits, and then shown in the simulator. One of two senders of history runs at the clock's rate for a minute, and loses the rest.
- **Cause:** after 30 s it was taken for a live producer with a slow clock.
- **Fix:** such a producer has never outrun the clock. One that has, by a lateness window, has the 700 s of any catch-up.
- **Test:** `TestSenderOfHistoryMayRunAtTheRateOfTheClock`.
- **Cost:** a sender that loads history and then stays over a lateness window behind keeps a new cluster in the past for 700 s instead of 30.
- **Left, with no attempt:** a pause of over 20 s beside a current majority equals a producer that has ended, for which `TestProducerThatEndedWithinHistoryDelaysACurrentFleetOnlyBriefly` demands a current watermark (`TestPauseOfASenderOfHistoryBesideACurrentMajorityRefusesIt`). A load that goes producer by producer gains nothing on the clock, so a wait for it would have no bound (`TestLongLoadOfHistoryByProducerIsRefusedBesideACurrentMajority`).

## A sender that loads history and stays behind (open)

This is the cost of the fix above.

- **Found by:** a model's independent test, in one run on real nodes. A sender loads an hour of history into a new cluster and then stays 20 minutes behind, beside 30 current hosts. With faults from 100 to 290 s, the watermark was over 10 minutes old for all 560 s. On 518354f it was current after 60 s, and that sender was refused.
- **In the simulator:** the watermark is current after 702 s, and after 1,031 s if an outage ends at 330 s. The sender is then refused.
- **Cause:** a current majority ends the wait only a lateness window after the last gain, or after the time to return from the last fault.
- **Failed:** a producer whose delay has been constant for 90 s yields to a current majority. The watermark is then current after 95 s. But a sender that runs at the clock's rate for 3 or 9 minutes and then speeds up loses its history, which it keeps today. The two histories are equal until it speeds up, so every shorter wait refuses some. The wait stays, since it ends by itself, and `POST /api/v1/admin/watermark` ends it at once.
- **Test:** `TestSenderOfHistoryThatStaysBehindHoldsANewClusterForALatenessWindow` is an expected failure, and also bounds the wait.
