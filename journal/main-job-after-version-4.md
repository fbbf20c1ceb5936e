# The main job after write rounds, stored tiles and handover

**Problem.** Each of these changes was measured at 2,000 to 4,000 hosts on shared cores. Only the full size shows a cold start that does not end, or memory near its limit.

**Result.** On Kubernetes with 60,000 hosts and seed 8217, b501e0a takes 6.6 to 6.8 cores, and 67b4063 takes 7.7 to 11.9. The table at the end has each run, with 180 s of warm-up and 100 s measured. The ratio of the medians, 0.71, overstates the gain: in two runs 67b4063 had not recovered from its cold start. Against its one settled run the gain is 12 to 15%, and in that run the machine's CPUs waited 78 s for the host, against 4 to 12 s for b501e0a. The changes were not timed one by one at this size, and later fixes were not timed.

**Wrong guess.** 614af8a had taken 6.6 to 6.8 cores [with another seed](main-job-after-version-3.md), and I expected the same of 67b4063. Whether the seed or the fixes between the two commits explain the difference is not known. So no gain over 614af8a is shown.

**What is worse than in the settled run of 67b4063.** None of the causes is traced.

| Measure | 67b4063 | b501e0a | First suspect |
|---|---|---|---|
| Write p99, ms | 86 | 118 to 171 | [Rounds](write-rounds.md) of 40 ms, whose work arrives at once |
| Counted seconds of overdue inputs and late samples, in the last 90 s | 25 | 58 to 71 | The lookups of joined labels, and ended series |
| Counted seconds of alerts, in the same span | 60 | 49 to 56 | Not worse, but now below completeness |
| Alert steps within 2 s, % | 91 | 26 to 42 | The same lookups |
| Repeated p99, ms | 39 | 43 to 80 | Saving tiles and tails |
| Anonymous bytes per series copy | 509 | 546 to 596 | The same |
| Misses in the cold start | 39 | 32 to 621 | Early refusals by a query's progress |
| Recovery from the cold start, s | 111 | None within 280 | The higher steady p99 |

At 15,000 hosts, 67b4063 applied all 1,064 steps of 120 steady seconds within 1 s, on 1.5 cores. Small runs do not predict these figures.

| Measure | 67b4063 | b501e0a |
|---|---|---|
| Cores | 9.56; 11.88; 7.70 | 6.79; 6.74; 6.58 |
| Missed queries | 2; 1,878; 0 | 0; 0; 0 |
| Anonymous bytes per series copy | 655; 669; 509 | 556; 546; 596 |
| Repeated panels, worst class, p99, ms | 11,285; 30,007; 39 | 79; 80; 43 |
| First-seen panels, worst class, p99, s | 22.2; 30.0; 1.3 | 2.7; 0.5; 3.1 |
| Write p99, ms | 415; 1,527; 86 | 152; 171; 118 |
| Alert steps applied within 2 s of publication, % | 56; 44; 91 | 42; 42; 26 |
| Misses in the cold start | 4,358; 15,055; 39 | 306; 32; 621 |
| History, thousand samples per CPU-second | 446; 519; 469 | 576; 594; 596 |
