# A replaced token and a rate limit stopped the watermark

- **Found by:** a model's independent test, delays/09.
- **How it showed:** A client kept exceeding the `rate_limit` with the replaced write token. The watermark stopped after about 10 minutes.
- **Cause:** [`knownWriters`](unauthenticated-client-holds-watermark.md) never forgot a credential, so the limit's 503 counted as the refusal of a real sender.
- **Fix:** A credential is forgotten at the first write that is rejected for its token or password.
- **Test:** `TestRejectedCredentialsAreNoLongerKnown`.
- **Cost:** One header lookup for each write.
