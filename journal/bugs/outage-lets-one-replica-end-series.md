# An outage let one replica's stale marker end a series

- **Found by:** a model's independent test, storage/02.
- **Showed as:** replica a failed scrapes during an outage of panedb, and its backlog arrived before b's. The series was hidden for 7 s, so its alert resolved and fired again, and an `absent()` alert fired.
- **Cause:** b counted as overdue at the watermark, or at a's next value, although its backlog had only not arrived. A saved marker cannot be retracted.
- **Fix:** for markers, senders are overdue only at a watermark that stops during an outage and for 100 s after it, and is 100 s behind after other faults. Stopping it for those too let one 503 a minute keep ended series visible (streams/12). A marker that its own sender's values already follow waits in a queue until the others have reached it or are overdue. It is dropped if they fill the pause, and is never held until it is too late. A sender whose values arrive behind the others' is given that lag too.
- **Tests:** `TestMarkerInABacklogWaitsForTheOtherBacklog`, `TestMarkerWaitsForASenderThatLags`, `TestRepeatedRefusalsDelayAMarkerOnlyOnce`, `TestEndlessFaultsLoseNoMarker`.
- **Cost:** if one replica dies in a fault, the other's markers are saved up to 100 s later. A partition queues 16,384 markers, and saves further ones at once. An election takes 112 bytes instead of 104.

## A replica that stalls

With no fault of panedb, replica b sends nothing for over an interval, and a scrape of a fails.

**Until b's values arrive, no system can be right.** In one history b is dead, so the series has ended, and its alerts must resolve. In the other b has stalled, and the series goes on. The system has received the same bytes at the same times, and answers within 30 s. Waiting a lateness window for every dead replica is wrong in the first history for 5 minutes. A model that did not write this proof checked it.

**Afterwards it can.** That was thought impossible, because a deletion drops every tile and is limited to 128 per `--epoch-retention`. But a correction already subtracts a series' old result and adds its new one, so it does not care whether a sample came or went. From cluster version 3, a value within an interval plus 6 s after another sender's marker retracts it, as it would have cancelled it on time. The store writes a tombstone, and lists it as a late change. Without that listing, `TestHistoryOfAPair` reads a stale tile.

### Which values retract

The first version knew only each sender's newest marker. Behind a later one, or after an eviction, it could not tell a backlog from a resend, so only a newly saved value retracted. That left short pauses in place. A model's independent test also found the opposite error, with no reordering: b returned from a long pause just after one failed scrape of a, and removed a marker that both had sent.

Each page of 128 series now lists the pauses of the lateness window: sender, marker, first value after it, and a bit for each series. An entry takes 40 bytes, and the series of a scrape share it. A value that ends a pause of its sender retracts nothing; any other does, however often it is sent. A list for each series was rejected on paper: at about 100 bytes it would undo the eviction of ended series.

Deduplicated values are not kept. So a marker that arrives after later values of its own sender is taken for a pause of one scrape, and is saved if the others had paused too. Taking it to last until the sender's newest value failed 3 of 60 seeds of `TestOnlyPausesOfBothSendersSurviveABacklogInAnyOrder`, and an interval plus 6 s failed 2. The first version fails 25; this one passed 1,500.

Two later attempts recorded the gaps in each sender's values, for `TestMarkerAfterLaterValuesOfItsSenderStandsForOneScrape`:

| Attempt | Result |
|---|---|
| A gap of over 1.5 intervals is a pause at once | The bug stayed, and refuted markers did too: in 3 of the 60 seeds, and in `TestBacklogOfAStalledSenderRetractsTheMarkersThatItRefutes` |
| A gap is only recorded, and split by a value within it. A late marker lasts until the end of its gap, and saves the other sender's markers in it again | That test gave the correct result, and the other tests of pairs passed |

The second was a prototype for two senders, and was not kept. Its gaps had no bound, no expiry and no place in a checkpoint, so a replica that restarted would save other markers than the rest. It also missed the values that repeat a `Transition`. Completing it takes a manifest section, a share of memory and a new cluster version. So this bug can be fixed, and is not.

Backups lack the list, so a restored marker is never retracted. Nor is one from before cluster version 3.

### Many targets

Every scan reads the list of tombstones, so a barrier at first added at most 16 to a partition, one for each timestamp. But each target has a timestamp of its own. With 2,000 targets on 4 partitions and two failed scrapes, a sum that should be 10,000 was 6,550 after 75 s, even with `min_watermark`; P3 allows 30 s.

One tombstone now covers all markers of a time range in which their series have no other sample, and the next barrier applies them all (`TestOneBarrierRetractsTheMarkersOfAllTargets`). The same run was then right at its first query, under `maintain-all` and `rebuild-all`.

A second lookup of the page made `BenchmarkApply/pair` 4% slower. With one, three alternating runs gave 169 to 176 ns per sample, against 171 to 195 before the list. That benchmark sends no markers.
