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
