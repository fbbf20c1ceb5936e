# The first scrape of a slow pair is saved twice

- **Found by:** a model's review of the limits. It is open.
- **How it shows:** Two replicas start a series with an interval of 60 s, 30 s apart. Both first values are saved, so `count_over_time` is one too high while its window has them.
- **Cause:** The interval is unknown until a sender has two values, and 20 s is assumed. A standby's value after 26 s is therefore a takeover.
- **Test:** `TestPairWithALongIntervalSavesItsFirstScrapeTwice`, an expected failure.

## An attempt

Until the interval is known, the elected sender was overdue only after 66 s, and the standby's value was held meanwhile. All other tests of pairs passed. A sweep of the standby's phase, in steps of 1 s, counted the series whose first two values are under three quarters of an interval apart:

| Interval | Phases | Unchanged | Attempt |
|---|---|---|---|
| 30 s | 30 | 0 | 0 |
| 60 s | 60 | 19 | 0 |
| 120 s | 120 | 64 | 75 |
| 300 s | 300 | 199 | 210 |

It was not kept:

- Five senders that each sent one value, 30 s apart, as replaced pods do, lost the second. An election holds one value.
- If the first sender had died, the standby's value at 30 s appeared at the watermark of 75 s instead of 30 s. An acknowledged sample has 30 s.
- Longer intervals got worse. That was not traced.

## Long intervals have no fix

Replica a sends a value at 0 s, and b one at 150 s. Nothing else arrives before 250 s.

| History | The value at 150 s |
|---|---|
| The interval is 300 s, and both are alive | Is b's copy of the first scrape, and must not count |
| The interval is 100 s. Replica a has died, and b has started late | Follows a missed scrape of a, and must count, or the gap exceeds two intervals plus 6 s |

An answer at 200 s must hold every sample that was acknowledged 30 s earlier, and has the same input in both. So it is wrong in one. Such a pair of histories exists if b's value comes over 36 s after a's first one, over 30 s before its second, and within three quarters of the interval. It assumes that this value is acknowledged at once; a 503 would stall b's queue. Removing the value later would shorten the error, but a later epoch must hold every sample of an earlier one. Intervals up to 66 s, and so Prometheus's default, are outside this proof. Another model has checked it.
