# OTLP labels depend on the point alone

**Problem.** Prometheus's translator drops scopes and sanitizes names, so distinct streams collide. Release 7a90b46 gave the series to the first stream, and extra labels to the others, through replicated registries. Every fix of that ([1](bugs/otlp-streams-merge.md), [2](bugs/otlp-canary-doubles-its-job.md), [3](bugs/otlp-streams-merge-under-a-resource-label.md)) left a case in which streams merged, exchanged series or saved a resend twice. The cause was the same each time: a renamed scope and a second scope send equal bytes, so the decision was a guess, and correcting it renamed a stream.

The registry of timestamps had that flaw too. A job filled its 16,384 entries, and then sent two deltas of one millisecond. Once the entries had expired, a resend in the opposite order gave each the other's timestamp, and one counted twice (`TestResentDeltaCountsOnceAfterManyOthersHaveExpired`; the same steps save one sample too many on 7a90b46).

**Rule.** Labels are a function of the resource, the scope and the point. State may refuse a point, but never rename it.

## Which labels

| Option | Outcome |
|---|---|
| A hash of the whole stream | Injective, but no two metrics match, so `a / b` is empty |
| No scope labels; refuse every second stream | Most series would stay as they are. But two libraries that follow one semantic convention are common, and one would be refused for good |
| The scope without its version | The upgrade of a collector would continue its series. But two versions in one process, which 7a90b46 saved, would merge or be refused; and refusing them also refuses each upgrade for 5 minutes |
| The whole scope; end the series of the old version when a new one appears | That is the guess again, and series without `instance` would need a write to another partition |
| **The whole scope** | Chosen. It loses no point, and has the label names of Prometheus's `promote_scope_metadata` |

Only the last was built. Its price is that a new version overlaps the old series for the lookback, where 7a90b46 continued it. An application usually changes its resource at a release anyway.

A collector does not. Each of its upgrades doubled every sum for 5 minutes, and a pair counted twice for as long as its versions differed. But the Collector's receivers give their scopes the version of the binary, so the reason for the label, two versions in one process, cannot occur. Scopes with the Collector's two name prefixes therefore have no version and no schema URL. That is still a function of the point. Two collectors with equal resources and no replica label now merge whatever their versions, as they must if those are equal. Components of other vendors keep the label, unless `extra_label=otel_scope_version=` removes it.

The service attributes enter the resource hash only if the name has a `/`, or a namespace has no name. Hashing whenever either has a `/` is not needed: the last slash of `job` then decides, and fewer series change.

## What still collides

`a.b` and `a_b`, a gauge and a sum of one name, `1` and `"1"`. Each sample carries a fingerprint of what the translation drops, and the partition refuses another fingerprint within the lookback of the series' owner. The fingerprint omits attribute values, so the log holds one run for an instrument. At first it told an empty attribute from an absent one; the fault checker, which adds empty labels at random, found that this broke the rule that they are no part of a series' identity. That of a delta omits the attributes, because identities already keep such deltas apart and their sum is right.

A series holds a list of spans, not one owner: otherwise a saved point would be refused when it is resent after a takeover. The memory budget is charged 80 bytes for each OTLP series, by calculation. Backups of samples lack the table, so after a restore the other stream can win.

## The upgrade

The plan was to delete the registries. They had to stay, in the files named `legacy`, until cluster version 2 goes. A cluster that is founded at version 3 never runs them.

| Option | Outcome |
|---|---|
| New nodes pass OTLP requests to an old one | Rejected on paper. No old node runs while the last restarts, old nodes send registrations to any leader, and a resend after the upgrade needs its old labels |
| Old labels without the registry | Rejected on paper: colliding streams would depend on the node |
| Switch when a node sees version 3 | A resend counts twice. The upgrade to 7a90b46 did that, and asked users to pause senders |
| **Switch at one event time** | Chosen |

The time is 11 minutes after version 3, because a point 10 minutes ahead of the clock may already have old labels. A node that has not heard of it accepts only points up to 11 minutes after it last confirmed version 2, so an isolated node answers 503 rather than use the wrong labels.

A gateway cannot know which point of a stream is the first after the switch. So every point of the next 5 minutes adds a stale marker to its old series, at its own time and in the same request; that needs no state and no order. Markers at the switch time itself would leave a gap of one export interval. The markers have no sender, since a pair's marker would wait for the other replica. A marker is dropped if its request continues that series. If a stream without a scope name shares old labels with a named one in other requests, it can have gaps or conflicts in those 5 minutes.

A model's independent tests found two faults of the switch.

- **A limit on active series refused the first export**, all 40 points at a limit of 40, because a leader admits new series before it applies the markers of the same command. Such a request is now saved a second time (`TestSuccessorsNeedNoFreeSeriesAtTheLabelSwitch`). Saving the markers first would add a commit to every request, and an epoch between the two could lack both series. A concurrent request can still take the freed capacity.
- **A forced recovery lost the time.** With five nodes, a metadata voter that had missed the upgrade, and all survivors restarted, the cluster chose a second time, and the old labels returned. Each node now saves that document in its identity file, from which a recovery restores it; so are the names of deltas (`TestForcedRecoveryKeepsTheDocumentsThatIdentifySeries`).

1,800 random requests of colliding streams gave the same 18,878 samples on 7a90b46 and on the rewritten legacy code; 6,553 of them had stream labels. That code also keeps the bugs above until the switch. The hint that a restore gave the registry was deleted.

## Finding deltas

A delta has `otel_temporality="delta"`. A counter function must find out whether it reads one, at no cost for other metrics.

| Option | Outcome |
|---|---|
| The operator fails on that label | It misses `rate(sum(x)[5m:])` and recorded aggregates, which were refused before. Recording rules would still need to know whether a step can fail |
| List the names of deltas at each epoch | Every node would search every partition at every epoch |
| Keep the marker series as an index | They need a cache on each node, and a deletion can separate them from their deltas |
| A replicated list of names | It grows with clients' input |
| **A replicated Bloom filter of names, 8 KiB** | Chosen. A false positive costs one search. A name enters before its first series, whatever protocol writes it, so a restore of samples rebuilds it |

The first delta of a new name needs the coordinator. A first version also searched recorded names. But `sum_over_time(x[1d])` keeps the label, so `rate` over such a rule was refused as soon as its first point was stored. A recorded name now counts only if its values are copies.

## Cost

`BenchmarkOTLP`: one node in the test's process, four cores of a busy shared machine, builds alternately, three times each. A fifth of the points are histograms of 11 samples. The figures are microseconds of CPU for each point, lowest and highest.

| Request | 7a90b46 | New labels alone | With one allocation of the keys | While versions are mixed |
|---|---|---|---|---|
| 100 cumulative points | 21.4 to 22.9 | 20.3 to 20.8 | 21.2 to 22.1 | 21.7 to 24.6 |
| 8,000 cumulative points | 22.3 to 23.8 | 21.8 to 23.5 | 18.0 to 18.7 | 18.9 to 20.2 |
| 100 deltas | 26.1 to 26.7 | 26.1 to 26.9 | 24.3 to 27.3 | 24.1 to 25.5 |
| 8,000 deltas | 25.0 to 25.9 | 26.8 to 27.2 | 20.7 to 21.0 | 20.3 to 22.1 |

The guess that dropping the registries would be faster was wrong: their answers were cached, and the longer keys cost as much as their hashes did. Half of the time is in the translator's call for each point.
