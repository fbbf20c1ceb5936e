# An outage let one replica's stale marker end a series

- **Found by:** a model's independent test, storage/02.
- **Showed as:** replica a failed scrapes during an outage of panedb, and its backlog arrived before b's. The series was hidden for 7 s, so its alert resolved and fired again, and an `absent()` alert fired.
- **Cause:** b counted as overdue at the watermark, or at a's next value, although its backlog had only not arrived. A saved marker cannot be retracted.
- **Fix:** for markers, senders are overdue only at a watermark that stops during an outage and for 100 s after it, and is 100 s behind after other faults. Stopping it for those too let one 503 a minute keep ended series visible (streams/12). A marker that its own sender's values already follow waits in a queue until the others have reached it or are overdue. It is dropped if they fill the pause, and is never held until it is too late. A sender whose values arrive behind the others' is given that lag too.
- **Tests:** `TestMarkerInABacklogWaitsForTheOtherBacklog`, `TestMarkerWaitsForASenderThatLags`, `TestRepeatedRefusalsDelayAMarkerOnlyOnce`, `TestEndlessFaultsLoseNoMarker`.
- **Cost:** if one replica dies in a fault, the other's markers are saved up to 100 s later. A partition queues 16,384 markers, and saves further ones at once. An election takes 112 bytes instead of 104.
- **Still open:** a replica that sends nothing for over an interval, with no fault of panedb, looks dead, so the other's marker is saved. Until that replica's values arrive, panedb has received the same samples in both cases, so no rule answers both correctly: waiting a lateness window for every dead replica would keep each ended series visible, and its alerts firing. Afterwards only a deletion of the marker could correct the history, and the alerts have already been sent; deletions are limited to 128 per `--epoch-retention`, and one stall affects every series. `TestMarkerHidesTheValuesOfAStalledReplica` expects that failure.
