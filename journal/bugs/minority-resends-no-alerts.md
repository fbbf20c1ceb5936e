# A node without a majority resends no alert for 20 minutes (open)

- **Found by:** a model's independent test, waits/04.
- **Showed as:** With two of three nodes killed, the third sent only `PanedbRuleEvaluationIncomplete` in 200 s.
- **Cause:** A node without a coordinator retires its rules, and renews their alerts only after 20 minutes.
- **Not fixed.** Nothing was built. It cannot tell a stopped majority from a cut, behind which another node may have ended the alert; a resend would then start it again.
- **Test:** `waits/04` in test/known is the expected failure.
