# Alerts did not wait for the clients of a recorded name

- **Found by:** a model's independent test, collectors/02.
- **How it showed:** A rule recorded an old metric under the name that upgraded hosts sent themselves. All those hosts were 40 s late, and `absent()` fired falsely.
- **Cause:** The producers of a selector were not listed if a recording rule had its name, although queries merge clients' samples into it.
- **Fix:** They are listed within the lateness window, which has no stored points of rules except after a deletion. Unlike a raw selector, one with no client's series does not wait for a backlog that may hold its first.
- **Test:** `TestRuleWaitsForClientsOfARecordedName`; `TestStoredPointsHaveNoProducers` for the window.
- **Cost:** While any producer is behind, one more query in each pane for each selector of a recorded name that an alert reads. Alerts [wait for those clients even if they are a minority](client-of-recorded-name-delays-alerts.md).

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it.
