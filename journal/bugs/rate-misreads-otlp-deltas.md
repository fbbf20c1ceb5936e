# `rate` misread OTLP deltas

**Found by** a model's independent test, known-rules/07 (KB1).

**Symptom.** A true rate of 2 read 0, with status 200.

**Cause.** Deltas are stored as sent, under a counter's name, with no mark.

**First fix**, in release 7a90b46. The query is refused, and the deltas are still saved. A right `rate` needs start times, which are not stored; journal/sender-pairs.md has the rejected ways of converting deltas. With the first delta of a name and job in each 5 minutes, a node saves a marker sample. A counter function gets `delta-is-no-counter` if a marker matches it in its range, or in the 5 minutes before. A cluster document says that markers exist, so other clusters read none.

A temporality label was rejected: it would split every such series at the upgrade. A document with all names would grow with clients' input, and backups would lack it.

A model's independent tests broke the first version. A marker also refused all earlier ranges, to cover deltas of earlier releases; so one delta failed a rule's past steps and erased their points (interfaces/01). Refused deltas got markers of any size, and each query listed all markers (interfaces/03, interfaces/07). At the series limit markers were refused (interfaces/04). A marker now has the time of a delta, and is looked up by the selector. Deciding for a whole request still gave markers to refused deltas, and none to saved ones at the series limit (senders/02, senders/03): each admitted row now has one, and no other. A marker outlived its deltas (the rest of interfaces/03). A deletion by name and job now deletes it, and a query ignores one that has no series left. No other deletion selects a marker by its own labels, unless it names it (streams/05).

A recorded copy of deltas has no marker, and `rate` misread it. The check now follows a recorded name to the selectors whose values reach its points, for the times of each definition.

The lookup of a marker's series ignored the selector's other matchers, so one delta in a job of a test environment refused `rate` over `{deployment_environment="prod"}` (a model's independent test, agents/01). It now applies them.

Markers still refused a job that mixes temporalities under one name as a whole, and any selector that reached over 256 of them.

**Fix.** Deltas [have the label](../otlp-labels.md#finding-deltas) that was rejected above: the upgrade splits their series anyway. A counter function is refused exactly if it reads a sample with that label, also through a subquery or a recording rule. Markers are still read for older deltas, in any number, by name and job: nothing else that was saved tells those from the job's counters (`TestRateIsRefusedForACounterOfAJobWithEarlierDeltas`, an expected failure).

**The limit that remains.** Release f86673b stored five deltas of 30, and an idle counter at 30, as the same labels, timestamps, values and metadata. The first history demands a refusal, and the second a rate of 0. The data directories are equal, so no later release can serve both; refusing both would refuse every counter of that release. A model that did not write this proof checked it.

**Stored aggregates.** `rate` still misread the stored points of `sum by (job) (x)` once `x` was deleted or expired, or the rule was gone, as in a backup that has only those points. That was first listed as a limit, but the cluster sees the deltas when it stores the points. It now runs the query's own check then, and saves a sample of `panedb_rule_point` before each point that fails it. A backup does so for its unstored points too.

- Giving such points the temporality label would change what the rule records.
- A marker per name would refuse the cumulative jobs under it, and one with the point's own labels would show in `{job="x"}`. So it has a hash of them, like the other markers of points.
- One check per series would be a fan-out each. It runs only if the rule has both deltas and other inputs, and then halves the range of a series that has both.

At first a query compared the markers and the series of its whole range, so it stayed refused after the marked points were deleted. It now reads both series before it refuses, and compares their timestamps (`TestRateIsAnsweredOnceThePointsFromDeltasAreDeleted`). Points that 67b4063 stored have no marker, and fall under the limit above once their deltas are gone (`TestRateReadsUnmarkedPointsOfDeletedDeltas`, an expected failure). Marking them during an upgrade, while the deltas exist, was not tried. Tests: `TestRateOverAStoredAggregateOfDeltasStaysRefusedWithoutThem`, `TestRateOverARecordedSumOfDeltasIsRefusedWithoutTheDeltasOrTheRule`.

**Unions.** The check moves the query's matchers to the selectors of the rule. They did not pass `or on (...)`, `topk` or a constant `label_replace`, so all series of such a union were refused. The first two change no row, so the check now removes them; the filter evaluates the third. `TestRateIsRefusedOnlyForTheSeriesOfAUnionThatComeFromDeltas`. Still refused: a series whose deltas the left side of `or` hides, and one that only a computed label tells apart. Both need the rule to be evaluated in the check.

**Test.** `TestRateIsRefusedExactlyIfItReadsADelta`, `TestRateReadsCumulativeSeriesBesideDeltasOfManyJobs` (with the limit), `TestOpenTelemetryDeltasAddUpOverTime`, `TestRateOverARecordedCopyOfDeltasIsRefused`, `TestLabelOfAStoredPointRefusesARateOnlyForACopy`, `TestOnlyMarkersOfSelectedSeriesRefuseARate`.

**Cost.** One search of the index for a counter function over a name that has had deltas. In a cluster with markers, also one read of one partition for each epoch. Neither is measured.
