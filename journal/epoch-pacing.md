# Slow advances and slow nodes

**Problem.** At ten times Moraine, advances took about 10 s, which was the coordinator's fixed wait. It published epochs that tiles had not reached, and [34% of the queries missed](full-size-runs.md#what-was-left-at-ten-times). It also skipped the wait for a busy owner, for one silent for 0.7 s, and for all after one late barrier. So it waited least under overload.

| Option | Outcome |
|---|---|
| Each owner serves the newest epoch that it has reached | Breaks P2: a later answer from another owner could cover less |
| A longer fixed wait | Two waits must fit the age limit, so at most 13 s |
| **Wait until the served epoch is about to expire** | A pane close after a short epoch can take 24 s |

The age limit went from 25 to 28 s; the contract allows 30. Epochs that close no pane are spaced at three times their duration, so corrections take a third of the time at most, until the cap of 6 s. The price: while advances take over 10 s, the watermark is over 30 s old. This was tested on a simulated clock, and its gain on machines was not measured by itself.

First attempt: stop awaiting an owner that has missed a deadline, until it catches up. It never would, since epochs then come faster than its advances. Reports now carry the duration of the advance, and a minority above one pane's width is not awaited.

## Rounds

The coordinator spends 45 to 50 µs per message (150 and 200 local processes, one run each), and a tunnel adds its own cost. A pause of 2 ms per 50 directives therefore limited nothing on one core, and every query's epoch read would queue behind a round. Worse, reply times counted from the start of the round, so the last nodes of a round of over 100 ms would be marked slow and lose their leaders. Both were found by reading.

The driver now sends 2 directives per ms, to dedicated nodes and leaders first, and a report echoes its directive's send time. In the simulator, with 1,000 nodes that all lead, the median publication rose from 65 to 542 ms. A relay tree was not built: with two relays per block, so that one's death hides nobody, it saves only three quarters of the messages.

A cluster of 1,000 now gets 291 partitions, not 1,000. Each storage node still holds data, and fan-outs, connections and heartbeats fall to under a third. With that ratio, 200 processes on 4 shared cores published in 0.32 s on average, and missed no query while 6 were killed (one run).

## Machines of different speed

| Signal | Why, or why not |
|---|---|
| Reply time | Finds only a node that barely runs |
| A calibration loop | Misses steal time, memory latency and expensive summaries |
| **CPU use against the median of the role** | Covers all of them, and corrects itself as leaders move |

Summaries move only at the last level, after two minutes: an owner that is busy because of one metric would [pass it on without end](thousand-nodes.md). With one of three local nodes limited to a third of the others' processors, it kept 13 of 64 leaderships after 65 s (one run).

On 40 machines, levels changed 16 times in 7 minutes, and nearly all rules waited as after an outage. The likely cause: a round that ended between the old and the new leader's report counted as one. Such a round is now skipped.

In that run the coordinator was as busy as any node, and the epoch read was the longest stage of 46 of 181 slow queries under 1 s. It now leads fewer partitions; that gain is not measured.

## A huge instance

One `instance` of 3.9 million series, on one node of 4 shared cores, one run: 0.12 cores, 0.44 GiB, a write p99 under 50 ms, and history at 3.2 million samples/s, 16 times its live rate. Spreading an instance over partitions was therefore not built.
