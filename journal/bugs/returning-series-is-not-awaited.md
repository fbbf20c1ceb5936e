# A series that returns in a backlog is not awaited

- **Found by:** a model's independent test. One host lagged by up to 150 s, and each of its series ended and returned at random. Each of two runs of 7 minutes, with one seed, had a false end.
- **Cause:** A stale marker predicts no further sample, so later steps of the series' alert are confirmed while its producer is still behind.
  A window then loses its last sample, and the alert ends. The backlog starts it again.
  7a90b46 waited for the whole producer. A minimal run on a real node confirmed that: it has a false end, and none with 7a90b46, without the lag, or with an `up` that lags too.
  If another queue delivers `up` on time, both versions have the false end.
- **Open.** An ended series is awaited while its target's `up` is overdue, which does not help a producer without `up`. Following any overdue series of the instance would let
  one series without a stale marker hold all its ended ones. Requiring all its live series to be overdue avoids that, at an index search per lagging producer, selector and epoch, which is not measured.
- **Tried:** That requirement, per metric. The scenario then passed, but `TestRulesMeanTheSameAsInPrometheus/alerts_disturbed_true` failed in 9 of 30 runs, against none without it.
  The one failure that was read had `ALERTS` samples that Prometheus lacks. It was not traced, so the change was dropped. A longer wait alone should change no sample.
- **Test:** "known issue: an ended series that returns in its lagging producer's backlog is not awaited" in `internal/rules/alerting/testdata`.
