# Raw exports in pages

**Problem.** Remote read, JSON lines and federation can select more samples than a node's memory holds. A read of raw samples gathers its whole result, and fails at `--query-max-memory`. Prometheus's client also expects series in label order, and takes each frame for another series.

| Option | Verdict |
|---|---|
| Divide by time | No. Each series would come once for each slice, out of label order |
| Page through each partition by series ID, as a backup does | No. It has no label order, and lacks the recorded points that are not stored yet |
| A cursor of labels in the peer call | No. Each page compares the labels of all selected series, and old nodes cannot read it |
| List the series, then select each batch by the sets of its label values | Chosen. It needs no new peer call, and reads recorded series like any query |

A batch doubles until a page overflows. Only a single series is divided by time. The sets of values can select other combinations, which are read and dropped; consecutive series in label order keep that excess small. A small export costs one fan-out, since the whole selection is tried first.

**Figures.** One node with 4 GiB, an hour of the Kubernetes workload with 300 hosts (about 190,000 series, 562 MB of lines), on a busy machine, one run each. The export first took 13.4 s: building the matchers looked up every label name in every series. With one pass over the labels, and the query API's printer for labels, it took 6.6 s, and federation of all series went from 5.0 to 2.9 s. The two changes were not timed apart. The import took 21 to 24 s, the processes peaked at 670 and 390 MB, and the two clusters then exported the same bytes.

**NaN.** `vmctl` prints a stale marker and a real NaN alike, as `NaN`. Saved as a real NaN, each ended series would turn sums into NaN for 5 minutes and rates for their window. Saved as a marker, an empty quantile is absent instead of NaN. The second harms less, so a bare `NaN` is a marker, and panedb's own export quotes a real one.

**Libraries.** Prometheus's `storage/remote` would add about 60 packages of the OpenTelemetry collector to the binary, for a frame header of two fields. Only the test imports it, as the real client. `fastjson` is used because `vmctl`'s bare `NaN` and `+Inf` are not JSON.

**Experimental functions.** Those that depend only on their operands run as final operators on Prometheus's engine, and match it on its test suite. Their queries skip matcher propagation, the expansion of recorded names and forwarding: each of those has its own list of functions, and another node may lack the flag. Rules refuse them for the first reason.
