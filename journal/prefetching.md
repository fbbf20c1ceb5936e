# Prefetching periodic queries

## Problem

The repeated p99 was 50 to 100 ms, against a goal of 25, although a refresh costs well under a millisecond of CPU. A histogram cannot say which queries are slow, so each query now records its time per stage, on all nodes. `/api/v1/status/queries` lists the last 200 that took over 25 ms.

Full Moraine with real clients on three machines, 53 s, before any change here:

| Slow queries | Longest stage |
|---|---|
| 145 | A scan of samples, nearly always for a rule query off the pane grid; median 42 ms |
| 34 | The reads of a first evaluation on the graph, which was often a panel's second request |
| 11 | A read of tiles |
| 10 | The network, or the epoch read |

On Kubernetes (4,000 hosts, a shared machine) the list also showed two defects:

- A large panel over a recorded name read its stored points again at **every** refresh, for 160 ms. The pane close repeated the answer's last request, which was that of the unstored steps alone, and so dropped the prefix. The test's answer had been too small to be advanced.
- The first query of an epoch waited up to 500 ms for the checks of recorded names. They now run when the epoch advances.

## Options

| Option | Outcome |
|---|---|
| Refresh every answer at every epoch | Not built: seven epochs pass between two requests, and an off-grid time is not known |
| Answer from an older epoch | Rejected: it breaks P2 |
| **Refresh just before the next request is due** | Chosen |

Three equidistant requests give a period, also among several viewers. The prefetch runs at the published epoch, and again at each epoch that advances before the request is due, so the answer keeps two versions. A wrong prediction costs one refresh and changes no answer. A saturated node does not prefetch.

The second and third request of a panel have no period yet. They are about 3% of all requests, and their tiles are the least likely to be current, so they alone could set the p99. They get the node's most common period. That would double the cost of queries that never repeat, so it applies only while over half of the new ones do.

A log of every request on Kubernetes showed that 9% were still not prefetched: the nodes of small answers saved too little work for their memory. The saved wait now counts as 0.5 ms of work. At full size, the only repeated queries over 0.5 s were second refreshes, whose new tiles waited for a pane close. The first prefetches therefore begin 2 s ahead.

Queries that select an `instance` are not prefetched: they run on whichever node receives them.

## Gain

One run each on full Moraine with real clients; the builds also differ in other packages. The p99 of rule queries, per 10 s, fell from 57 to 110 ms (three intervals) to 20 to 47 ms (four). Panels had been at 15 to 28 ms on those machines, and showed no change. The common period was not in that build, and its gain by itself is unmeasured.
