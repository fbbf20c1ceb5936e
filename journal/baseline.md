# Baseline

Commit `1a05b01` is the first one that was shown to do the main job end to end: real senders, three
replicated processes, maintained and rebuilt summaries, and checked answers. Later versions are
measured against it with this command, which works on both:

```sh
go build -o bin/panedb ./cmd/panedb
GOMAXPROCS=8 bin/panedb cluster --nodes 3 --data-dir "$(mktemp -d)" --base-port 19090 &
bin/panedb loadgen --hosts 6000 --warmup 1m --duration 10m \
  --target http://127.0.0.1:19090 --target http://127.0.0.1:19091 --target http://127.0.0.1:19092
kill %1
```

That is a tenth of the Moraine workload: 3.1 million series, 70 minutes of history, 400 panels and
80 alert queries. One run, on a 32-core AMD EPYC (Zen 5) virtual machine whose load average from
other work was 13 to 20:

| Measure | Result |
|---|---|
| Wrong answers | 0 of 1,024 checked (12.5 million points compared strictly) |
| Unanswered queries | 0 of 19,200 |
| Repeated p99: host, service, fleet, alert | 17.7, 22.5, 79.5 and 17.0 ms |
| First-seen, slowest: host, service, fleet | 22.6, 12.7 and 346 ms |
| Write acknowledgement, p99 | 35.5 ms |
| Pane end to publication; late sample to correction, p99 | 6.5 s; 2.1 s |
| CPU, three nodes | 1.42 cores |
| Memory per series copy | 263 bytes anonymous; 442 with mapped files |
| History load | 11.3 million samples/s; 885,000 per CPU-second with three copies |

In the warm-up, 33 instant queries were refused with `watermark-behind`: the generator began to query
in the 2 s before the watermark had caught up with the history.

## The first full-size runs

Commit `2436c42` on three separate 8-core machines with round trips of 3 ms, one run per column. Bold
marks a missed goal. At full size, pane closes took 3.0 cores, rules and rebuilds 0.7, corrections
0.65 and warm-ups 0.3. On `07718eb`, a killed node's panels took up to 24 s, and 281 queries were missed
around its restart.

| Measure | Goal | 60,000 hosts, 30 min | 30,000 hosts, 12 min | 15,000 hosts, 12 min |
|---|---|---|---|---|
| Series; samples/s; panels | | 31 million; 1.57 million; 4,000 | 15.5 million; 783,000; 2,000 | 7.75 million; 391,000; 1,000 |
| Cores, of 24 | 8 | **8.3** | 3.9 | 2.5 |
| Peak anonymous bytes per series copy | 400 | 379 | **459** | 372 |
| Repeated p50: host, service, fleet, ms | | 22, 24, 26 | 13, 15, 18 | 15, 17, 19 |
| Repeated p99, ms | 25 | **130, 146, 168** | **52, 63, 60** | **39, 35, 39** |
| First-seen p99, ms | 1,000; fleet 5,000 | 137, **3,319**, 2,887 | 42, 347, 958 | 56, 43, 1,068 |
| Pane end to publication, p99, s | 10 | **11.1** | 7.3 | 6.6 |
| Late sample to correction, p99, s | 5 | **5.9**, at most 9.8 | 2.0 | 2.1 |
| Write acknowledgement, p99, ms | 100 | **130** | 68 | 60 |
| Missed queries | 0.01% | 0 of 480,000 | 0 of 95,980 | 0 of 48,000 |
| Wrong answers | 0 | 0 of 7,067 | 0 of 2,072 | 0 of 948 |
