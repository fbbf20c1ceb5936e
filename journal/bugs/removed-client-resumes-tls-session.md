# A removed client resumes its TLS session (open)

**Found by** a model's independent test, connectors/09.

**Symptom.** After its name was removed from `client_allowed_sans`, a client still got 200 on a new connection.

**Cause.** The exporter toolkit checks names in `VerifyPeerCertificate`, which Go skips for a resumed session.

**Fix.** None yet. `web.Serve` builds the TLS configuration and serves in one call, so there is no hook that could disable session tickets. A restart, or a changed client CA, ends the access.

**Test.** `test/known/scripts/connectors/09-removed-client-resumes-tls-session.py`, an expected failure.

**Cost.** None.
