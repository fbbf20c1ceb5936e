# `rate` misread OTLP deltas

**Found by** a model's independent test, known-rules/07 (KB1).

**Symptom.** A true rate of 2 read 0, with status 200.

**Cause.** Deltas are stored as sent, under a counter's name, with no mark.

**Fix.** The query is refused, and the deltas are still saved. A right `rate` needs start times, which are not stored; journal/sender-pairs.md has the rejected ways of converting deltas. With the first delta of a name and job in each 5 minutes, a node saves a marker sample. A counter function gets `delta-is-no-counter` if a marker matches it in its range, or in the 5 minutes before. A cluster document says that markers exist, so other clusters read none.

A temporality label was rejected: it would split every such series at the upgrade. A document with all names would grow with clients' input, and backups would lack it.

A model's independent tests broke the first version. A marker also refused all earlier ranges, to cover deltas of earlier releases; so one delta failed a rule's past steps and erased their points (interfaces/01). Refused deltas got markers of any size, and each query listed all markers (interfaces/03, interfaces/07). At the series limit markers were refused (interfaces/04). A marker now has the time of a delta, and is looked up by the selector. Deciding for a whole request still gave markers to refused deltas, and none to saved ones at the series limit (senders/02, senders/03): each admitted row now has one, and no other. A marker outlived its deltas (the rest of interfaces/03). A deletion by name and job now deletes it, and a query ignores one that has no series left. No other deletion selects a marker by its own labels, unless it names it (streams/05).

A recorded copy of deltas has no marker, and `rate` misread it. The check now follows a recorded name to the selectors whose values reach its points, for the times of each definition.

The lookup of a marker's series ignored the selector's other matchers, so one delta in a job of a test environment refused `rate` over `{deployment_environment="prod"}` (a model's independent test, agents/01). It now applies them.

**Still open:** deltas that earlier releases stored have no marker (`TestRateMisreadsDeltasWithoutAMarker` expects that failure). Their labels, timestamps and values are those that a counter could have, so no query can tell them apart; dating a later marker back is the failed attempt above. So has a recorded copy whose rule was removed over a day ago, or is in another cluster. A job that mixes temporalities under one name is refused as a whole (`TestRateOverACumulativeSeriesIsRefusedBesideDeltasOfItsJob` expects that failure). A selector that reaches over 256 markers (`TestRateIsRefusedBeyond256DeltaMarkers`), or reads through a recording rule, is refused by name and job alone: recorded points outlive a deletion of the series that the lookup would find.

**Test.** `TestOpenTelemetryDeltasAddUpOverTime`, `TestRefusedDeltasGetNoMarker`, `TestDeltasAtTheSeriesLimitGetMarkers`, `TestDeletionOfAllDeltasOfAMarkerDeletesIt`, `TestOnlyMarkersOfSelectedSeriesRefuseARate`, `TestRateOverARecordedCopyOfDeltasIsRefused`.

**Cost.** One series for each name and job. In a cluster with deltas, one read of one partition for each epoch and range; not measured.
