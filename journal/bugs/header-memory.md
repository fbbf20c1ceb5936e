# Clients with no token could exhaust the memory

- **Found by:** a model's independent test, limits/10.
- **Showed as:** 600 connections with 1 MB of a request line each took over twice `--memory-limit`.
- **Cause:** net/http reads headers before any handler runs, and connections had no limit.
- **Fix:** `api.ConnectionLimiter` gives connections, and headers over 4 KiB, an eighth of the limit each. At the limit a new connection displaces the oldest without a request; blocking instead would starve senders behind idle connections. Under HTTP/2, headers that arrive while another stream of the connection runs are not counted.
- **Test:** `TestLongHeadersShareTheirMemory` and `TestNewConnectionDisplacesTheOldestInactiveOne` in internal/api.
- **Cost:** 4,096 connections per GiB. One lock for each read of a socket; not measured.
