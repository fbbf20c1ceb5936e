# Measuring beside Prometheus and VictoriaMetrics

docs/performance.md has the method and the results. This entry has what went wrong, and what the comparison led to.

## Making it fair

- VictoriaMetrics empties its result cache at every sample that is over 5 minutes late, which Moraine sends all the time, so that reset is turned off. Its deduplication interval is 1 ms: at the scrape interval it would drop real samples that have jitter.
- Recording rules start with the queries. Started earlier, their CPU would count as ingest.
- The first VictoriaMetrics run coincided with a load average of 200 to 500 from other jobs. It got 4.6 of its 8 cores and missed 7% of the queries, with a p99 of 30 s. That run was replaced. Its live ingest, 140,000 samples per CPU-second, was the best of its three runs (the others: 69,500 and 109,000); against it panedb's 398,000 is only 2.8 times.
- The peers did far worse with generated rules than the 6.0 cores and 751 ms that 44 rules gave Prometheus on a simpler generator. This mix needs 73 rules over the whole fleet, with windows of up to an hour, and they saturate 8 cores. Against those better figures panedb's 0.27 cores and 12 ms are 1/22 and 1/63. VictoriaMetrics has a far lower median without rules, so both set-ups are reported.

A later review of the command found four more faults:

- The live figure began right after the history load, so it included the peers' remaining merges. A minute now passes first.
- A peer's runs with and without rules overwrote each other, so "the best peer" saw only one.
- An empty answer could win a row of the single requests. It now counts as a failure.
- The first-seen panel's CPU ended at the reply, and missed any work that the request left behind.

## Label APIs

The first table showed one large loss: label names took 178 ms, against 1 ms in Prometheus. To be exact about the time range, every partition scanned all series that no fully covered block vouched for. One series with a sample proves a name or value, and a text that an earlier partition found needs no proof (eaa06b5). Three alternating runs on a quiet machine, 1.55 million series:

| ms | Before | After |
|---|---|---|
| Label names | 146, 76, 88 | 3.3, 2.3, 2.8 |
| Metric names | 132, 78, 92 | 2.4, 2.7, 3.7 |

## Live ingest at a low rate

Loading history takes 0.7 µs of CPU per sample, and the same requests at 78,000 samples/s take 1.7 to 2 µs. The live profile is flat: log write and fsync 12%, scheduler 12%, HTTP 13%, decompression and decoding 16%, routing and lookup 13%, Raft 13%, apply 9%, blocks 12%. Each variant below ran at the same time as its control, under its own generator.

| Change | Samples per CPU-second, live | History | Outcome |
|---|---|---|---|
| Control | 507,000 | 1,271,000 | |
| Wake a request once, not once per partition | 508,000 | 1,228,000 | Committed in 79237c3, removed in 93f9974 |
| The same with `GOMAXPROCS=1`, as a bound on wake-up costs | 622,000 | 1,439,000 | An experiment only |
| Control, two nodes | 517,000, 519,000 | 1,177,000, 1,172,000 | |
| Profile-guided build, two nodes | 519,000, 513,000 | 1,215,000, 1,212,000 | Not adopted |

Wrong guess: I took goroutine wake-ups for the main cost. With one thread they vanish, and that gains only a fifth. Even snappy and the label scan take 1.4 to 1.7 times as long per sample as in bulk, which points to cold caches between requests; that was not confirmed with hardware counters. [write-path.md](write-path.md#live-ingest) continues this.

The profile-guided build gains 3% in bulk and nothing live, and it recompiles every dependency (4 CPU-minutes). Its effect on queries was not measured.

## Not done

- Matchers are still not copied across joins ([query-compiler.md](query-compiler.md)): it would turn some of Prometheus's errors into answers.
