# One of several Alertmanagers misses changes while it fails (partly fixed)

- **Found by:** a model's independent test, connectors/11.
- **How it showed:** One of two Alertmanagers answered 503 while 4,000 alerts changed at each step. It never got some starts and ends.
- **Cause:** When the logs of changes are full, those that a working Alertmanager has are dropped. Ends were resent for 15 minutes only, so an Alertmanager that returned later kept ended alerts firing for up to an hour.
- **Fix:** After such a drop, a rule resends its last ends for the hour in which their alerts are valid, until 15 minutes after the failure. With the resent firing alerts, that Alertmanager reaches the right state, unless the ended alerts exceed their own limit or another node takes the rule over.
- **Still open:** It misses the firings in between. The changes of a failure grow without a bound, so any store fills. Then the rule must either drop them or wait, and waiting lets one dead Alertmanager stop the pages of the other, which defeats the pair. A spool on disk would only move the bound, would be lost in a takeover, and would keep the returning Alertmanager busy with old alerts. It was not built.
- **Test:** `TestAlertmanagerThatMissedChangesGetsTheLastEnds`. `connectors/11` in test/known is the expected failure.
- **Cost:** The working Alertmanager gets those resends too.
