# One future timestamp hid the lag of a producer

- **Found by:** a model's independent test, known-core/13.
- **Showed as:** No lagging producer, and a false end of its alert, after one sample 9 minutes ahead.
- **Cause:** Lag was measured from the newest timestamp.
- **Fix:** A barrier drops scrapes over 30 s ahead of the clock from the producer's progress. Two in a row mean that its clock has changed, and stay.
- **Test:** `TestFutureTimestampDoesNotHideALag` in internal/watermark.
- **Cost:** None.
