# Clients with no token could exhaust the memory

- **Found by:** a model's independent test, limits/10.
- **Showed as:** 600 connections with 1 MB of a request line each took over twice `--memory-limit`.
- **Cause:** net/http reads headers before any handler runs, and connections had no limit.
- **Fix:** `api.ConnectionLimiter` gives connections, and headers over 4 KiB, an eighth of the limit each. At the limit a new connection displaces the oldest without a request; blocking instead would starve senders behind idle connections. It cannot count HTTP/2, where each connection may hold 250 streams with 1 MiB of headers each, and 1 MiB of unread bodies (found by reading). So the listener no longer offers HTTP/2.
- **Test:** `TestLongHeadersShareTheirMemory` and `TestNewConnectionDisplacesTheOldestInactiveOne` in internal/api; `TestConnectionCarriesOneRequestAtATime` in test/security.
- **Cost:** 4,096 connections per GiB, and TLS clients need one for each concurrent request. One lock for each read of a socket; not measured.
