# Tail latency during pane closes

## Problem

At full size, repeated queries of every class had a p99 of 60 to 150 ms, one-host panels included,
although those cost under a millisecond of CPU. Write acknowledgements were slow in the same
intervals. So the cause was not in the queries. A pane close and the rules keep seven of eight
processors busy for seconds, and ingest takes the eighth. Go polls the network from idle processors,
and otherwise every 10 ms; a query crosses the network up to four times (client, epoch read,
ReadIndex, owner).

## Options

Half of Moraine (30,000 hosts, 2,000 panels, 400 rules, 5 minutes of history), on four separate
clusters of three 8-core machines at the same time, 2 minutes each. One run per option, and the
machines differ, so differences under about 5 ms mean nothing. Latencies are milliseconds.

| Processors | Workers | p99: host, service, fleet | Slowest query | Write p99 | Cores |
|---|---|---|---|---|---|
| 8 | 7 | 34.8, 30.6, 32.8 | 94 | 62 | 3.28 |
| 14 | 7 | 27.1, 32.5, 26.1 | 56 | 56 | 3.41 |
| 14 | 5 | 30.0, 28.0, 36.6 | 840 | 57 | 3.65 |
| 8 | 5 | 29.7, 30.6, 32.5 | 67 | 59 | 3.08 |

The second row was chosen: it is no worse anywhere, and unlike fewer workers it does not lengthen
the pane close. This size was too small to separate the options well. The median of a one-host panel
is 10 to 13 ms in all four, on a network with round trips of 3 ms.

## At full size

Two runs on different machines, and the second has other changes too, so this is evidence and not an
isolated gain. The median p99 of 10 s intervals fell from 99, 105 and 108 ms (host, service, fleet) to
42, 45 and 51 ms, and that of writes from 121 to 74 ms. The goal of 25 ms is still missed. Not tried:
running workers at a lower kernel priority, and reading the epoch in parallel with the cells, which
would take two round trips off every query.

The checker reported 84 wrong answers in the second run. The generators of an aborted attempt had
still been retrying when the new servers started, and had written one scrape of 22,154 hosts, 24
minutes before the history that the checker knew. A raw query showed that scrape, and each of the 20
examples in the reports read it. The other 64 are not listed, so they could not be examined. The run
was not repeated.
