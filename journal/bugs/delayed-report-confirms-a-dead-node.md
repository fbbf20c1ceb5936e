# A delayed report confirmed a node that had died

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestConfirmedStatusIsNotHealthyRightAfterACrash` got "healthy" in 1 of 45 runs. `panedb status` could likewise exit with 0.
- **Cause:** the coordinator waited for a report of each node that it had received after the call. One that was still in flight when its node died met that condition.
- **Fix:** the report must answer a round that began after the call.
- **Test:** `TestReportThatArrivesAfterACrashDoesNotConfirmItsNode`, which fails in 3 of 3 runs without the fix.
- **Cost:** None. The command already waited for the next round, unless every node reported a change before it.
