# The Producers page denied a tenant's recent writes

- **Found by:** a model's independent test.
- **Showed as:** 35 s after a tenant's only target ended with a stale marker, the page said that no producer had written in the last day.
- **Cause:** A producer whose series have ended is no longer counted, and the text named only the other cause of a count of 0.
- **Fix:** The text names both.
- **Test:** `TestLinksAndTenantNamesGiveTheRightMessage`.
