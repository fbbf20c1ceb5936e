# Alerts did not wait for a sender with the replaced token

- **Found by:** a model's independent test, steps/05.
- **How it showed:** One of 12 hosts retried with the replaced write token for 45 s, and a fleet sum paged falsely.
- **Cause:** That 503 was not reported as a fault, because a revoked or forgotten client could then delay every page and hold the watermark for as long as it retries.
- **Fix:** It is a fault for the first 90 s after a node has read the new token. A step waits no longer for any fault, so later reports would save no step. A sender that is kept away for longer is the case of known-rules/35 in [limits-of-waiting.md](limits-of-waiting.md), and after the lateness window its samples are too late.
- **Test:** `TestReplacedTokenIsAFaultOnlyJustAfterTheChange`.
- **Cost:** If a sender still has the old token, alerts are up to 90 s late for 3 minutes after the change.
