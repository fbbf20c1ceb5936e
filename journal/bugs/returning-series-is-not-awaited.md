# A series that returns in a backlog is not awaited

- **Found by:** a model's independent test. One host lagged by up to 150 s, and each of its series ended and returned at random. One run of 7 minutes had one false end.
- **Cause:** A stale marker predicts no further sample, so later steps of the series' alert are confirmed while its producer is still behind.
  A window then loses its last sample, and the alert ends. The backlog starts it again. That run's samples were not kept, so the cause is inferred from its times.
  7a90b46 waited for the whole producer.
- **Open.** Only the series of a target whose last `up` is 0 are awaited. Doing so for every overdue `up` costs an index search per lagging target and epoch,
  which was not measured, and does not help a producer without `up`. Following any overdue series of the instance would let one series without a stale marker hold all its ended ones.
- **Test:** "known issue: an ended series that returns in its lagging producer's backlog is not awaited" in `internal/rules/alerting/testdata`.
