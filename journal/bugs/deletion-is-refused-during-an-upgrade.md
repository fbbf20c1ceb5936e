# An upgraded node refused the deletion of a rule's inputs (partly open)

- **Showed:** during an upgrade from 7a90b46, the call got 503 from an upgraded node, and 204 from an old one.
- **Cause:** a [pending deletion](../recorded-points.md#deletion) needs cluster version 3. The old mechanism, of 1,091 lines, is deleted.
- **Fix:** the node repeats the call at an old node, with the caller's credentials. That release has no peer call for a deletion, so it uses the client listener. A redirect would not do: clients drop their credentials at one, and may reach only a load balancer.
- **Still open:** the call fails if that listener is bound to the loopback address of another machine, or if its TLS handshake fails. The node presents its own listener's certificate, and trusts that, its client authorities and the system's.
- **Test:** `TestRollingUpgradeFromEachSupportedRelease`, `TestDeletionIsForwardedOverTLSWithTheCallersCredentials` (with the failed handshake).
