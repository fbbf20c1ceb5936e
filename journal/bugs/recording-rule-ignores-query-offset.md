# Recording rules ignored `query_offset`

- **Found by:** a model's independent test, known-rules/22.
- **Showed:** The newest points lacked the late producer for which the offset was set, and an alert on the name fired.
- **Cause:** Computed points reached the watermark.
- **Fix:** They end at the watermark minus the offset.
- **Test:** `TestRecordingRuleFollowsItsQueryOffset`.
- **Cost:** Such a name is not rewritten, so its unstored points are gathered; not measured.
