# The cost of a wide cluster

## Method

`panedb loadgen cluster --workload kubernetes --hosts 3000 --node-cores 1 --node-option partitions=64`: 1.5 million series, 65,000 samples/s, 200 panels and their rules, sent to all nodes. All processes shared four CPUs of a Xeon virtual machine at a load average of 50 to 150, so counts are more reliable than CPU times. Each figure covers 30 s, from 35 s after the first panel. The builds ran side by side on 3 and 12 nodes, and alternately on 48.

| Nodes | Cores: bbeab1f; with the changes | fsyncs/s | Peer frames and calls/s | Thread switches/s | Mean write, ms |
|---|---|---|---|---|---|
| 3 | 0.46; 0.49 | 230; 235 | 673; 656 | 5,200; 5,400 | 12; 12 |
| 12 | 0.95; 0.80 | 1,294; 500 | 4,830; 3,802 | 22,400; 15,000 | 30; 50 |
| 48 | 2.05, 1.87; 1.70, 1.93 | 3,370; 1,240 | 10,200; 7,600 | 62,000; 43,000 | 116, 30; 120, 125 |

**The goal of twice the cores on 48 nodes is missed**, at about 3.7 times, and the CPU times on 48 overlap. Rounds make all 48 processes work at once on four CPUs, which adds to their latency here. The target's load of 12,000 hosts overloaded those CPUs, and has no figure.

An idle node takes 0.009 cores: 43 frames a second in each direction, and 230 thread switches. That is linear: 200 processes with 300 samples/s took 1.68 cores, and 20 MB of anonymous memory each (one run).

## Where it goes

In a `perf` profile of all 48 nodes after the changes, frames, fsyncs, the scheduler and its monitor are 53%, at about 45 µs per frame. Applying, decoding and evaluating are a tenth. Of 11,000 frames a second, appends and their acknowledgements are 28%, fan-outs 30%, forwarded writes 21% and heartbeats 11%. Decoding the advances' requests is 0.6% of the CPU, so registering them would not help: their cost is one call from every owner to every node in every epoch.

## Rounds

**Wide clusters had no rounds.** A node delayed writes from 50 arrivals a second. Each of 48 leaders saw 27, so every request was committed by itself in most partitions. But a node also logs the partitions that it follows, whose writes it never sees. The threshold now counts those; the row of 12 nodes is its gain. Above 32 nodes a round also lasts 80 ms, since its calls grow with the square of the node count. That was not measured by itself.

Twenty overloaded machines synced 8 times per round, so the messages of a round arrive over more than the 4 ms that a leader waits. Commit 7b31273f waited 15 ms there, and aeaa0624 removed that. On 20 local nodes it saved 13% of the fsyncs and no CPU (1.41 and 1.49 cores against 1.36 and 1.41), and raised the mean write from 31 to 47 ms. It was not tried on machines.

| Not built | Why |
|---|---|
| Log segments filled with zeros first | A write and fsync of 3 KB took 172 µs of CPU against 204, for twice the bytes written |
| No heartbeats beside appends | At most a tenth of the frames, and their replies carry the followers' degradation |
| Ticks aligned between nodes | Elections would split their votes more often |
| Sending to the second follower only with the heartbeat | A ninth of the frames, but each slow fsync of the first would delay the commit |

## Overload

[Creating series on 48 nodes](bugs/overloaded-wide-cluster-acknowledges-late.md) showed work that grows with the delay. Probes were another: a quarter of the calls of an overloaded cluster of 48, since every node had slow calls to all others. A passed probe is now valid for 20 ms per node. That gain was not measured.

## Epoch reads

From nine nodes on, each query asked all five voters: 15,600 calls a second with [ten fleets](ten-fleets.md), more than the forwarded writes. It now asks a majority, and the others 2 ms after the coordinator's reply. The runs above had 69 calls a second instead of 112 on 12 nodes, and 85 instead of 135 on 48.

## Work per sample

| Change | Measure | Before | After |
|---|---|---|---|
| The election of a pair's backlog reads the saved timestamps of a write's series in one scan. It had scanned for each sample of the slower sender, which was half of all CPU | 400 hosts, `--pairs --bulk-history`, three nodes, three runs side by side: thousand received samples per CPU-second. Without pairs, 1,191 | 330, 333, 373 | 826, 712, 758 |
| Series that return are examined only within 2 million series of a limit, or if a tenant has one | Share of the release's profile at full size; with ten fleets after a gap. No run followed | 0.8%; 42% | Not executed |
| Each request that needs keys lets four more keep their bodies. The count had been set to four, so most requests of a round were decompressed twice | Second decompression, share of one node's profile with 12,000 hosts, one run. It was 0.7% at full size | 0.5% | 0 |

The scan for pairs proves only that a value exists, and any other result is searched as before. So replicas of different releases decide alike. Sorting all IDs of a write to find the distinct ones first took half of that scan's time.

Live pairs were not changed, and the goal of 800 ns per sample is still missed. The full-size profile is flat: outside the lookup of series, no function has over 2% of the CPU.
