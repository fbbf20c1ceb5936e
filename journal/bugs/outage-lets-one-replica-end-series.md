# An outage lets one replica's stale marker end a series (open)

- **Found by:** a model's independent test, storage/02.
- **Shows as:** replica a fails scrapes during an outage of panedb, and its backlog arrives before b's. The series is hidden for 7 s, so its alert resolves and fires again, and an `absent()` alert fires.
- **Cause:** `takeMarkerBefore` and `takeDueMarker` take b for overdue although its backlog has only not arrived. b's later values do not retract the saved marker.
- **Fix:** none was tried. The store cannot retract one sample, and an election holds only one pending marker for each sender.
- **Test:** `test/known/scripts/storage/02-outage-lets-one-replica-resolve-alert.py`, an expected failure.
