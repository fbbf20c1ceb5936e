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

## Open: only other metrics are overdue, and `up` is current

- **Test:** an expected failure in `internal/rules/alerting/testdata/known.txt`.
- **Attempt, not kept:** Call `probeProducer` for producers with `up` too, and count every due time after the marker, not only those after the producer's newest sample.
  The scenario then gives its one firing, and `returning.txt` and the tests of `internal/operator/inputs` pass.
- **Why not:** Each update of a source would search the index and scan up to 32 series for every producer with an ended series, which is most kubelets. That cost is not measured.
  The 32 series can also miss the overdue ones, and one that disappears without a marker would hold the producer's ended series of all metrics.
