# A series that returned in a backlog was not awaited

- **Found by:** a model's independent test. One host lagged by up to 150 s, and each of its series ended and returned at random. Each of two runs of 7 minutes, with one seed, had a false end.
- **Cause:** A stale marker predicts no further sample, so later steps were confirmed while the producer was still behind, unless its `up` lagged too. A window then lost its last sample. 7a90b46 waited for the whole producer.
- **Fix:** An ended series is overdue while anything saved shows that its next scrapes are delayed:

| Evidence | Covers | Why no wider |
|---|---|---|
| The producer's `up` is overdue | A sender with one queue | |
| Another of its series of the metric has become overdue since the marker | One of several queues | A series that was silent before the marker would hold all that end later |
| It has no `up`, and one of up to 32 series of any metric has become overdue since its newest sample | The only series of its metric | In Kubernetes, most kubelets have an ended series at any time, but all have `up` |
| The marker was late, within 90 s, and no continuing `up` came with it | A queue with no other series of the producer | After a backlog, every pod that ended in it would hold its aggregates for 10 minutes |

- **The suspected second bug** was none. An earlier attempt failed the comparison with Prometheus in 9 of 30 runs. `ALERTS` series have the `job` and `instance` of a producer, and are always written late, so an ended alert counted as a series in a backlog and held its reader. The new rules fail that test in 12 of 12 runs with those series, and in none of 30 without them.
- **Test:** `internal/rules/alerting/testdata/returning.txt`.
- **Cost:** One index search for each producer with new markers. A target whose last scrape is late holds its small aggregates for 90 s. At first only the replica that had tracked the series knew that its marker was late; one that takes over now lists the late samples of the last six panes (`TestReplicaThatTakesOverAwaitsASeriesWithALateStaleMarker`). Without any evidence it is [a limit](limits-of-waiting.md).

## Only other metrics are overdue, and `up` is current

One queue can stall just after the marker while another delivers `up`. A first attempt probed every producer with an ended series, for each metric. It was not kept, because that is most
kubelets, and a series that disappears without a marker would have held the producer's ended series for the lateness window.

- **Fix:** A producer whose `up` continues is probed only for 90 s after a marker, once for all metrics. The probe reads 64 of its series, and took 0.2 CPU-seconds a minute at 6,000 hosts (one profile).
- **Limit:** After those 90 s, two histories are equal: the other series have ended without markers, as cAdvisor's do when a pod ends, or their queue is still stalled. In the first, all inputs
  of the alert are current or ended, so A4 demands its end. The scenarios are the last two of `returning.txt`.
