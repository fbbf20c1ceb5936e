# Rare faults renew the hold of a slow minority

- **Found by:** a model's independent test, in simulation. After an outage of 15 minutes, one of 18 producers sent at 1.0 or 0.8 times the clock's rate.
  With no further fault the watermark was current within 20 minutes. With one momentary fault every 8 minutes it was 300 or 1,410 s old after 90 minutes. 7a90b46 gives the same figures.
- **Cause:** Each fault restarts both timeouts of a lateness window. `getEffectiveHold` measures a fault's length from the watermark, so every fault is long once that is old.
  `trackBacklog` renews while the hold precedes the last fault, which is always so for a sender that is further behind than the time between faults. A new coordinator restarts both too.
- **Fix:** Partitions [count each producer's time without a gain](../catch-ups.md), across faults, restarts and coordinators. It applies from cluster version 4.
- **Test:** `TestRecurringFaultsDoNotRenewTheHoldOfASlowMinority` and `TestSenderThatGainsOnlyBetweenFaultsIsNotAbandoned` in `internal/watermark`.
