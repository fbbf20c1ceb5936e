# Three calls of a restore read their bodies without a reservation

- **Found by:** the first run of `TestEveryRouteStaysWithinTheMemoryLimit`.
- **How it showed:** Eight JSON bodies of 15 MiB for `/api/v1/admin/backup/begin` took a node of 256 MiB to 247 MiB. `update` and `claim` had the same code.
- **Cause:** Only the size of one body was bounded.
- **Fix:** They reserve as the body arrives, as forms do.
- **Test:** That test, with `-walk-clients 32`.
- **Cost:** Such a call can get 503, which the command retries.
