# A benchmark of weeks with churn

## Problem

Every workload had about an hour of history. Over 30 days with daily churn, panedb refused ordinary queries and lost others to its peers, and no command of the project could show it.

## Design

The workload is a third kind of `fleet`, so the bulk encoder and the checker serve it. A separate model would have needed its own of both. Moraine with a shorter pod lifetime was not enough: its pods keep their host's `instance`, and it has no native histogram.

- History goes in rounds of 30 minutes, each after the previous one is acknowledged. Prometheus accepts samples up to an hour behind its newest. The successor of a pod is a new producer that can start a round behind the others, so panedb gets a lateness window of one round. Whether the default window would refuse samples was not tried.
- `/proc` counts CPU in ticks of 10 ms, and many requests take less. The benchmark reads the process's CPU clock, until the server has been idle for 20 ms. Figures under 2 ms are therefore mostly background work.
- A series found its samples by scanning all scrapes of its target, which is 31 generations here. It now searches for its own.
- An answer whose data equals that of a checked one is not recomputed.
- Label and series requests cover the whole history, because the peers round a shorter range to blocks or days.

Wrong first result: 12 "wrong answers", all for native histograms, which the checker still read as floats. Prometheus's answers are checked too, as a test of the checker.

## Baseline

One run of 3,000 active series and 30 days, on 2 cores of a busy machine. The 180 answers of panedb and of Prometheus were right, at 2.5 million points each.

| | panedb 67b4063 | VictoriaMetrics 1.154.1 | Prometheus 3.17.1 |
|---|---|---|---|
| Median CPU against panedb: first load; repeat; after a restart | | 2.7; 2.1; 0.33 | 6.3; 75; 5.9 |
| Requests of 60 that are faster than on panedb, likewise | | 13; 17; 47 | 10; 5; 10 |
| Fleet p99, CPU-ms: classic; native | 159; 4,770 | 1,970; 2,110 | |
| Bytes per sample: after a clean stop; written | 10.8; 14.5 | 2.5; 2.7 | |

The native p99 reads 40 buckets per pod and the classic one 24, so a native bucket costs panedb 18 times as much. The default of 30,000 series was run for 7 days only, on panedb alone: 3 minutes on 3 cores, with every answer right.
