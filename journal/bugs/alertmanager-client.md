# A stalled HTTP/2 connection or a redirect lost notifications

- **Found by:** a model's independent test, connectors/03 and connectors/05.
- **How it showed:** All lanes retried on one dead HTTP/2 connection. Behind a 301, alerts were counted as sent and never arrived.
- **Cause:** The client sent no HTTP/2 pings, and followed the redirect with a GET.
- **Fix:** It pings after 10 s of silence. A redirect that changes the method is a failure that names the right URL.
- **Test:** `TestStalledHTTP2ConnectionIsReplaced`, `TestRedirectThatDropsTheAlertsIsAFailure`.
- **Cost:** None.
