# An outage let one replica's stale marker end a series

- **Found by:** a model's independent test, storage/02.
- **Showed as:** replica a failed scrapes during an outage of panedb, and its backlog arrived before b's. The series was hidden for 7 s, so its alert resolved and fired again, and an `absent()` alert fired.
- **Cause:** b counted as overdue at the watermark, or at a's next value, although its backlog had only not arrived. A saved marker cannot be retracted.
- **Fix:** for markers, senders are overdue only at a watermark that stops during an outage and for 100 s after it, and is 100 s behind after other faults. Stopping it for those too let one 503 a minute keep ended series visible (streams/12). A marker that its own sender's values already follow waits in a queue until the others have reached it or are overdue. It is dropped if they fill the pause, and is never held until it is too late. A sender whose values arrive behind the others' is given that lag too.
- **Tests:** `TestMarkerInABacklogWaitsForTheOtherBacklog`, `TestMarkerWaitsForASenderThatLags`, `TestRepeatedRefusalsDelayAMarkerOnlyOnce`, `TestEndlessFaultsLoseNoMarker`.
- **Cost:** if one replica dies in a fault, the other's markers are saved up to 100 s later. A partition queues 16,384 markers, and saves further ones at once. An election takes 112 bytes instead of 104.

## A replica that stalls

With no fault of panedb, replica b sends nothing for over an interval, and a scrape of a fails.

**Until b's values arrive, no system can be right.** In one history b is dead, so the series has ended, and its alerts must resolve. In the other b has stalled, and the series goes on. The system has received the same bytes at the same times, and answers within 30 s. Waiting a lateness window for every dead replica is wrong in the first history for 5 minutes.

**Afterwards it can.** That was thought impossible, because a deletion drops every tile and is limited to 128 per `--epoch-retention`. But a correction already subtracts a series' old result and adds its new one, so it does not care whether a sample came or went. From cluster version 3, a value within an interval plus 6 s after another sender's marker retracts it, as it would have cancelled it on time. The store writes a tombstone for that timestamp, and lists it as a late change. Without that listing, `TestHistoryOfAPair` reads a stale tile. A barrier adds at most 16 tombstones to a partition, one for each failed scrape, because every scan reads their list.

**Failed attempt:** a sender with a later marker of its own retracted nothing, since it may have seen the pause too. The third shuffled backlog of `TestBacklogOfAStalledSenderRetractsTheMarkersThatItRefutes` then kept its marker. Such a sender now retracts with a value that is newly saved, which a resend never is (`TestPauseThatBothSendersSawKeepsItsMarker`).

**Still open:** if the pause is so short that b's value in it is deduplicated, and that value arrives after a later marker of b or after the eviction of the election, the marker stays. Telling it from a resend needs every marker of every sender in the lateness window. `TestShortPauseStaysIfTheStalledReplicaReordersItsBacklog` expects that failure.
