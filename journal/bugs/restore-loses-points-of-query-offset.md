# A restore lost the points of a `query_offset`

- **Found by:** a model's independent test, alerting/03.
- **Showed:** With `query_offset: 1m`, the four points through the backup's watermark were missing.
- **Cause:** The backup's points ended one offset before its watermark, and the restored rules started at the watermark.
- **Fix:** They start one offset earlier.
- **Test:** `TestRulesContinueTheRestoredPointsOfAQueryOffset`.
- **Cost:** None known.
