# `ALERTS` and `ALERTS_FOR_STATE` lacked samples

- **Found by:** a model's independent test, rules/05, known-rules/20, known-rules/24 and rules/09; KB22.
- **How it showed:** Rules that read `ALERTS` changed when its rule had failed for 5 minutes. A write overload or a series limit dropped samples for good. `ALERTS_FOR_STATE` had one sample in 2 minutes.
- **Cause:** A failed step wrote nothing, a full queue dropped samples, a write was bounded by points and not bytes, and unchanged samples were left out to save work.
- **Fix:** Every step, failed ones included, writes both series, past the series limits. A write that is too large is halved. When the queue is full, the rules over their share wait.
- **Test:** `TestFailingRuleKeepsItsAlertsAndTheirSeries`, `TestSlowAndLimitedWritesDropNoSample`, `TestEveryStepOfAWriteOverloadIsWrittenWithinTheRetryTimeout`, `TestAppendCanBypassSeriesLimits`.
- **Cost:** Two samples for each alert and step in place of one, also in a history load; speed was not measured. A write overload delays rules with many alerts. The script of known-rules/20 reads `ALERTS` 65 s after the overload, while its steps still [wait for retries](limits-of-waiting.md); `TestEveryStepOfAWriteOverloadIsWrittenWithinTheRetryTimeout` reads it after the 90 s.
