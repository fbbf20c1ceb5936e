# One lagging client of a recorded name delays all its alerts

- **Found by:** a model's independent test, recounts/01.
- **How it showed:** A rule recorded `instance:load` for 20 current hosts, and one lagging site sent that name itself. The alerts of all hosts waited for that site.
- **Cause:** A regression of [the wait for clients of a recorded name](recorded-name-disables-wait.md). That selector's producers are only its clients, so 1 of 21 counted as a majority.
- **Undone:** 08f75f49 deferred those clients' steps, as a minority's are. When the clients were the only producers, a reload then dropped their pages (waits/02), and a client without `instance` got a false alert (waits/03). Joins still waited (waits/01).
- **Why the wait stays:** It makes a right alert late, and `lastError` names the client. Without it, aggregates fire and resolve falsely.
- **Rejected:** Adding the producers of the recording rule's inputs to the count. The selector's matchers may exclude their points, and they would then outvote the only producers that it reads.
- **Test:** `TestOneClientOfARecordedNameDelaysTheAlertsOfOtherHosts` and `TestOneClientOfARecordedNameDelaysAnAggregate` are the expected failures.

## Closed by [recomputed alerts](../recomputed-alerts.md)

A client's series holds only the alerts that it can reach. The scenario "a client of a recorded name delays only its own alerts" in `internal/rules/alerting/testdata` replaces the expected failures above.
