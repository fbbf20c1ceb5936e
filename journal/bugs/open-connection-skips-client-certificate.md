# An open connection needed no client certificate

- **Found by:** a model's independent test, nodes/04.
- **Showed as:** After `RequireAndVerifyClientCert` replaced the users in `--web-config-file`, a connection that had only ever got 401 could write and query.
- **Cause:** Users are checked for each request, but certificates only in a full handshake. So a changed `client_ca_file` missed open connections too. A listener that had started without TLS counted as protected by certificates that it never asks for.
- **Fix:** Each request applies the current `client_auth_type` and client CA, and closes the connection if it fails. Client certificates count as credentials only on a TLS listener.
- **Test:** `TestOpenConnectionFollowsTheCurrentCertificatePolicy` in test/security; `TestChangedClientAuthorityAppliesToOpenConnections` and `TestClientCertificatesDoNotProtectAListenerWithoutTLS` in internal/node.
- **Cost:** Each request with a verified certificate reads the client CA and verifies the chain; not measured.
