# A removed client resumed its TLS session

- **Found by:** a model's independent test, connectors/09.
- **Showed as:** After its name was removed from `client_allowed_sans`, a client still got 200 on a new connection.
- **Cause:** The exporter toolkit checks names in `VerifyPeerCertificate`, which Go skips for a resumed session.
- **Fix:** `web.Serve` has no hook that could disable session tickets. So each request with a client certificate repeats the check, which also ends open connections. It closes the connection, because senders drop a batch after a 401.
- **Test:** `TestRemovedClientLosesItsConnectionAndItsSession` in test/security.
- **Cost:** One more read of the file and one parse of the certificate for each such request; not measured.
