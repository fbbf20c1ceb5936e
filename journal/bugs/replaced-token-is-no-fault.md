# Alerts do not wait for a sender with the replaced token (open)

- **Found by:** a tester of the fixes, steps/05.
- **Shows as:** One of 12 hosts retries with the replaced write token for 45 s, and a fleet sum pages falsely. After the lateness window its samples are too late. With a 401 they were lost at once.
- **Cause:** That 503 is not reported as a fault, unlike all others.
- **Fix:** None. `ReportRefusal` would report it, but a revoked or forgotten client could then delay every page and hold the watermark for as long as it retries.
- **Test:** `test/known/scripts/steps/05-replaced-token-503-is-no-fault.py`, an expected failure.
