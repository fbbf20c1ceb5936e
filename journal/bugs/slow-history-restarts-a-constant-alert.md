# A slow load of history restarted the timer of `vector(1)`

- **Found by:** `TestHealthyZonesServeDuringPartialFaults`, in a run of all tests at once, where its history took 4 minutes to load.
- **How it showed:** `ALERTS_FOR_STATE` of `vector(1)` with `for: 1m` changed its value during the load, before any fault.
- **Cause:** After a batch of history that takes over 5 s, all its rules evaluate only the steps that decide their present state, and the skipped steps end their pending alerts. On a starved node that met the first step of this rule, which costs nothing. The run kept no record, so the cause is inferred from its times; a unit test gives the same symptom.
- **Fix:** A rule that reads no sample is never taken for slow.
- **What remains:** A pending alert of another rule restarts in the same case, in the history only. Its state at the end of the load is right.
- **Test:** `TestSlowHistoryKeepsTheTimerOfARuleThatReadsNoSample`.
