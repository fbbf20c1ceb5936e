# The load generator: encoding and checking

Figures are single runs on the shared 32-core EPYC machine, with a load average of 5 to 7.

## Encoding 6.5 billion samples of history

Full Moraine has 70 minutes of history at 1.55 million samples/s, and a sample is 272 bytes before compression. Marshalling and compressing each request would touch all those bytes; that design was not built. Instead a request is compressed once over symbols, with placeholders for the per-host labels, the timestamp and the values, and only literals are patched. The price is that each per-host label has a fixed width.

A batch holds one eighth of the series of about 32 hosts. Concatenating self-contained templates would repeat every metric name per host, so a second template per queue may refer to the preceding host's bytes.

| | Per host | Batched |
|---|---|---|
| Bytes per sample, template | 29 | 29 |
| Bytes per sample, klauspost snappy on the same request | 27 | 26 |
| Encoding, ns per sample | 34 | 79 |
| The same, reusing the last computed histogram bucket in the queue | 30 | 56 |

Batches cost more because a cumulative bucket needs the lower buckets, which other queues carry. Keeping a histogram in one queue would remove that, but Prometheus does split histograms over requests, and servers must cope with it.

Wrong guess: that encoding would dominate. With per-host requests it is a fifth of the profile; the rest is system calls and `net/http`. End to end, in millions of samples per CPU-second: per-host 6.0, batched 8.7 (7.1 before the bucket reuse), mixed 7.1, and 11.7 for whole scrapes in 2,000-sample requests. The last is `--bulk-history`. It is off by default, because the load phase also yields the servers' samples per CPU-second, which should describe real senders.

## Knowing what an answer must hold

A record of send and acknowledgement times per scrape grows with the run and is unknown to other shards. Instead each scrape's due time is a function of the seed, and a shard's state is one number: the due time up to which every request is answered. Shards pass it on as a sample. One slow request holds that number back, which costs coverage but never soundness.

Enumerating subsets of the uncertain scrapes was rejected: a batched scrape is split over 8 requests, and a fleet-wide window holds about 90,000 recent scrapes. Points that they can affect are only counted. That leaves instant queries with no strict point, so a few are repeated at older times. With one rate limit per class, a 55 s run had no strict point in a firing alert, since most alert answers are empty; answers with rows now have their own limit.

Against Prometheus 3.14 the checker reported no mismatch. Against Prometheus 2.42, with the same fleet and equal `sum_over_time`, it reported `rate` differences of 0.03% to 0.8% at one step next to a pod replacement.

## Review against the workload table

The fleet, senders and query mix match the table. Two known differences remain: late samples stop at 9.5 minutes, and the default steps leave out Grafana's 20 s. Query and write latency did count from the scheduled time. These gaps were found by reading:

| Gap | Effect | Fix |
|---|---|---|
| Requests in flight at an interrupt were dropped, as were writes and unpublished panes at any end | A server that hung at the end looked healthy | They enter the latencies with their age |
| A write's latency went to the span of its acknowledgement | A stall was charged to the next phase | By scheduled time |
| A probe's value was its timestamp, which does not increase while the watermark stalls | An earlier probe stood in for a lost one | The value is the clock |
| A scalar in place of series counted as an unsupported query; a row with no point passed | A wrong answer was missed | Both are wrong answers |

One closed-loop late probe counted a 20 s stall once, where arrivals at its rate would count it 13 times; there are now 8 probes with the same total rate. And a failure of the checker's engine, which passed as an unsupported query, has its own counter.

What the checker still cannot prove: at full size 3 late scrapes fall due each second, so nearly every step of the last 10 minutes of a fleet-wide group is uncertain. Those cells are checked strictly once they are older. Bounding a point by the smallest and largest possible set of scrapes is unsound, because rates and ratios are not monotonic in the set. `recent_points_far_off` counts gross differences instead.

Wrong guess: that skipping an unready target by advancing a shared counter is enough. Concurrent requests advance it too, so one request could see the same target at every attempt. The race detector's slower scheduling exposed it.
