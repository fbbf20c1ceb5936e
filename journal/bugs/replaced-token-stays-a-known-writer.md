# A replaced token and a rate limit stop the watermark

- **Found by:** a model's independent test, delays/09.
- **How it showed:** A client kept exceeding the `rate_limit` with the replaced write token. The watermark stopped after about 10 minutes.
- **Cause:** [`knownWriters`](unauthenticated-client-holds-watermark.md) never forgets a credential, so the limit's 503 counts as the refusal of a real sender.
- **Fix:** **Still open.** None was attempted.
- **Test:** `delays/09` in test/known is the expected failure.
