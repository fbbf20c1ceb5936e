# One lagging client of a recorded name delayed all its alerts (partly open)

- **Found by:** a model's independent test, recounts/01.
- **How it showed:** A rule recorded `instance:load` for 20 current hosts, and one lagging site sent that name itself. The alerts of all hosts waited for that site.
- **Cause:** A regression of [the wait for clients of a recorded name](recorded-name-disables-wait.md). That selector's producers are only its clients, so 1 of 21 counted as a majority.
- **Fix:** A rule whose rows each read only their own producer does not wait for those clients. Their steps are deferred, as a minority's are, and give the same alerts later. **Still open:** an aggregate, or a rule that reads `ALERTS`, waits for them.
- **Why the wait stays:** It makes a right alert late, and `lastError` names the client. Without it, aggregates fire and resolve falsely.
- **Rejected:** Adding the producers of the recording rule's inputs to the count. The selector's matchers may exclude their points, and they would then outvote the only producers that it reads.
- **Test:** `TestClientOfARecordedNameDelaysOnlyItsOwnAlerts`; `TestOneClientOfARecordedNameDelaysAnAggregate` is the expected failure.
