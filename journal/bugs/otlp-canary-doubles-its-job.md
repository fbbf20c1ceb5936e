# One canary doubled the OTLP series of its job

**Found by** a model's independent tests, senders/02 and scopes/03.

**Symptom.** After the renaming of a scope, one instance exported both scopes, or the new one and a third. The new scope then got stream labels on every instance, so `sum` doubled for 5 minutes, and a resent export was saved twice.

**Cause.** A scope that had continued a series lost it for the whole job once it was concurrent anywhere.

**Failed attempt.** A shared export gave labels only to its own resource, if the scope had first appeared alone. A model's independent tests showed that the entries of 1,400 pods filled the table, which doubled series of other jobs (scopes/02); that two concurrent scopes then shared a series on each new pod (scopes/08); and that a restore lost the decision (scopes/06). It was undone.

**Fix.** [Labels depend on the point alone](../otlp-labels.md). No export changes the series of another, and a resend counts once.

**The limit that remains.** On the instance that changes a scope's name or version, the old series count until the lookback ends. Both scripts renamed a scope 2 minutes before their query, so they now give the right number of samples, but sums of 60 and 21 instead of 30 and 11. Take a gauge of scope A at 0 s, one of scope B with the same name at 20 s, and a query at 30 s:

| History | What the process did | Right `sum` |
|---|---|---|
| 1 | It replaced A by B | B |
| 2 | It added B, whose exporter has another schedule; A's next point is due at 60 s | A + B |

The server has received the same bytes, so it answers one of them wrongly. Start times do not help: B starts after A's point in both. Release 7a90b46 chose history 1, and then had to move B to another series when A returned, which was this bug. History 2 needs no later correction, and is what PromQL does for every series that stops without a stale marker.

A model that did not write this proof checked it, and added two points. The table covers only queries before A's next point is due. For later ones, let A's further exports be lost in history 2: the bytes stay equal. And history 2 is impossible for a new version of a component of the Collector, so those [keep their series](../otlp-labels.md#which-labels).

**Test.** `TestUpgradeOfACollectorContinuesItsSeries`; `TestOTLPStreamsKeepSeriesOfTheirOwn`, with the limit.
