# Do writes starve in a cold start or a catch-up?

One run of each release had suggested a regression. At full size, the ingest of bbeab1f nearly stopped for 40 s once queries began, and it had a backlog of 92 s
three minutes after a pause. Release 7a90b46 had neither.

## Method

Three nodes with `--memory-limit 32GiB` and four shards of the generator shared one virtual machine of 32 CPUs, which ran nothing else. Its host had other tenants.
Each release used its own generator:

```sh
panedb loadgen --hosts 60000 --seed 91 --no-alert-queries --bulk-history --history 2m --history-speed 3 \
  --warmup 100s --duration 280s --start-time T --shard I/4 --target ...
```

Two shards were stopped from 160 to 250 s after T. Release 7a90b46 and commit 9e1890a alternated three times. A shard sends about 390,000 samples/s.

| Run | CPU seconds that the host withheld | History, samples/s of a shard | Lowest ingest of a shard in the warm-up | From the pause's end to no backlog |
|---|---|---|---|---|
| 7a90b46 | 106 | 1,166,000 | 372,000 | Under 30 s |
| 9e1890a | 1,158 | 1,167,000 | 372,000 | Under 30 s |
| 7a90b46 | 1,060 | 1,166,000 | 371,000 | Under 30 s |
| 9e1890a | 2,774 | 322,000 | 93,000 | Under 30 s |
| 7a90b46 | 560 | 1,166,000 | 371,000 | Under 30 s |
| 9e1890a | 278 | 1,166,000 | 373,000 | Under 30 s |

No checked answer was wrong.

## What it shows

- The missed catch-up did not repeat in three runs.
- One run had a slow cold start. It loaded its history at a quarter of the rate before any query was sent, so queries did not cause it. Its backlog reached 164 s,
  one shard missed 1,544 queries, and it recovered within 100 s of the warm-up's start.
- The host withheld over twice as much CPU time from that run as from any other. That is the likely cause, but the figure covers the whole run, and 7a90b46 had no such run to compare with.

So no commit was found. A test with a fixed share of the CPUs, for both releases, would decide whether the newer one copes worse with a shortage. It was not run.
