# One memory budget and one queue

## Problem

`--memory-limit` set a dozen separate limits, each a fraction of it. They left out decompression,
unsent answers, labels, parsed queries and demands, so a node with 2 GiB reached 4 to 6 GB. Nine
admission classes ordered the reads, and none could refuse work that would time out.

## The budget

| Option | Why not, or result |
|---|---|
| A fixed share for each consumer | The shares must add up to the limit, so each is too small when it alone is busy |
| Reservations that wait | A query holds memory on one node while it waits on another, which can deadlock |
| Evicting caches inside `Reserve` | Every caller would have to know the lock order of every cache |
| Refuse at once; cached bytes count as free, and are evicted in the background | Chosen. The total can exceed the budget until that goroutine runs, which the 30% left for garbage absorbs |

These were reasoned about, not built. One request may hold at most what it leaves free, as a port
does in the shared buffer of a switch. That replaces the classes for small and large requests.

Memory that no consumer reserves is measured after each collection, and charged as `other`. It was 2.1
to 2.3 GB a node in the first full-size runs, and under 0.5 GB once tiles and tables were counted.

`TestNodeStaysWithinItsMemoryLimit` samples a real node of 256 MiB every 10 ms. Its first run found
10,015 MiB from 16 compressed writes, and 453 MiB with a hang from `explain`, which had its own path to
the compiler.

## The queue

Jobs are ordered by a virtual finish time per query shape.

| Version | Fault |
|---|---|
| Self-clocked: virtual time is the tag of the last finished job | Found on paper. When an expensive job ends, the clock jumps to the tags of its equals, and a cheap job waits for all of them |
| Virtual time is the earliest start in the queue; refuse only on arrival | At a cold start of 30 million series, a node held 297 waiting jobs with 183 s of work. Each had been admitted, and then overtaken by cheaper ones |
| Also refuse waiting jobs once they are pushed past their deadline | Clients seldom state a timeout, and a query passes the queue three or four times. On Kubernetes, 16,166 queries were canceled by their client at 30 s, against 9,327 refused |
| Also shorten the allowed wait after 10 s of saturation | Kept |

Wrong guess: we expected admission to protect pane closes. It protects them only from work that
passes it. Large reads of cells did not, and left the workers 11 CPU-s of 290 elapsed.

## The collector

Garbage was limited to 30% of the live heap once that exceeded a fifth of the limit. So an overloaded
node collected most often: 7 to 13% of its CPU, with 8.6 GB live of 32. The threshold is now half of
the limit. That change was not measured by itself.
