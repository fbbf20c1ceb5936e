# The hold after a pause in a history load started the next hold

- **Found by:** a model's independent test, pacing/01. It came with [the wait for a second sender](second-sender-after-a-restore-loses-backlog.md).
- **Showed as:** A sender that waited for the watermark after each hour of history needed up to 21 s per step, instead of 2.5 s.
- **Cause:** Its wait for the hold counted as a pause, which set the length of the next hold.
- **Fix:** A pause counts only from the end of the last hold. The second step still takes 6 s, because the first wait of 5 s counts as a pause.
- **Test:** `TestWaitForAResumptionHoldStartsNoFurtherHold`.
- **Cost:** Senders that resume within 20 s of the end of a hold have less time to start together, and none within 5 s.
