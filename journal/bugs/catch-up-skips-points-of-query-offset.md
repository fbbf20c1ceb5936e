# A catch-up skipped the points of a `query_offset`

- **Found by:** a model's independent test, alerting/06.
- **Showed:** A restart lost an alert on a name that was recorded with `query_offset: 1m`.
- **Cause:** The fix of `recording-rule-ignores-query-offset.md` hid points by the watermark. A current step of a reader saw the point of a minute earlier, and a late step that of its own time.
- **Fix:** A rule with a smaller offset than a recording rule that it reads is sequential, and each step sees the points through its time minus the difference.
- **Test:** `TestCatchUpReadsEachPointOfAQueryOffset`.
- **Cost:** Such a reader makes one query per step, and shares none; not measured.
