# What became of the bugs that were listed for f86673b

The list had 51 entries without a script (KB1 to KB51), and 35 statements in which the documents promised less than the contract or contradicted each other. Each is fixed, a limit that no fix removes, or open. [bugs](bugs) has the details, and the README the open ones.

| Entries | State |
|---|---|
| KB1 to KB4, KB8, KB10, KB21 to KB23, KB39, KB42, KB46 | Fixed. Deltas that f86673b stored are still misread |
| KB5, KB28 | A limit: a restart cannot tell a dead voter from an old disk (restart-beside-a-dead-node.md). The power loss inside the fsync of a removal is the same case |
| KB6 | In part: summaries give way to writes, and overload at 256 MiB kept up with the writes. The eviction of the mapped index at full size was not reproduced |
| KB7, KB38 | Fixed as far as measured: no tested load exceeds the limit, the worst by a margin of 9 MiB in 256. It is no proof |
| KB9, KB11, KB20, KB44 | In part (limits-of-waiting.md). The default interval of 15 s, and the lack of alert relabeling and `group_limit`, remain differences from Prometheus |
| KB12, KB13 | In part: a surviving node renews alerts, and a queue holds its rule. Open if no node runs, or if one of several Alertmanagers fails for long |
| KB14, KB15, KB18, KB19, KB24 | In part. The rest is open, or a conflict of three promises (minority-holds-watermark.md) |
| KB16 | The gap of a takeover is the contract's "one replica at a time". Doubled scrapes and hidden series are fixed, but for a stalled replica |
| KB17, KB34, KB35, KB37 | Misses of speed or capacity, in docs/performance.md and docs/scaling.md |
| KB25, KB27 | Limits: no rule covers two old disks (replication-recovery.md), and a forced removal cannot keep what no survivor holds |
| KB26, KB29 | Fixed, but for an old copy of a single node's directory, and an isolated first node |
| KB30, KB31, KB32 | Not seen again in any independent check of the records |
| KB33 | In part: a panic in a read, a cell update or the lookup of series fails the request. One in Raft or in apply still ends the node; no trigger is known |
| KB36 | Open |
| KB40 | Exemplars and start timestamps are still not stored, but are counted and reported |
| KB41 | A limit (text-without-timestamp-counts-twice.md) |
| KB43 | As in Prometheus, an import or deletion changes no stored recorded point. Deleted labels still stay until their index file is rewritten |
| KB45 | Fixed, but for typed series without `instance` |
| KB47 | Run under emulation (cluster-version.md). Mixed architectures stay refused |
| KB48 | CI upgrades a real f86673b cluster. The image was still not built with a container engine |
| KB49 | Not traced |
| KB50 | The size limit is fixed. It still counts neither the log nor a compaction's inputs, and 15 days were never measured at full size |
| KB51 | A replaced write token loses no samples. The other limits stand, in docs/configuration.md |

## Weaker statements

Numbers 1 to 11, 17 to 19 and 21 are the entries above. 12 is KB45 and KB1. 15 is KB36, and 22 is KB7. These remain as stated limits, with no fix tried: 13 (architectures; the first of two values stays), 14 (pooled quantiles read only floats), 16 (`query-too-complex` and `join-too-large` have no flag), 20 (the rules API gives 503 while an evaluator is unreachable), 23 (noticing a fault takes seconds) and 24 (the accuracy of prices).

Of the contradictions, 25, 27, 28 and 30 to 34 were reconciled, or name two different figures. 26 is the contract's own exception for pairs, 29 is KB43, and 35 is stated where it applies.

## Loosened tests

CI applies the 10 s limit on interruptions in a step of its own. `TestFailover`, `TestSplitScrapeGivesWholeHistogram`, the native histogram test and `waitWarm` are strict again. The simulators' exclusion of two old disks, the forced removal after KB5, and the disabled hedges in tests that count requests stay.
