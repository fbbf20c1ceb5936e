# Memory of writes, and series limits

## Problem

`--write-memory` counted bytes after they were allocated, or too few of them. At a 2 GiB limit, 16 zstd bodies of 10 KB took over 6 GB, and 300 stalled uploads made every write fail.

## Requests

One node with `--memory-limit 2GiB` on a shared machine, one run each, beside a small write every 50 ms. Memory is the peak `RssAnon`.

| Input | Reply | Memory | Small writes |
|---|---|---|---|
| 16 zstd bodies that expand to 300 MiB | 400 or 503, within 1.8 s | 502 MiB | all saved |
| 8 MB of empty OTLP data points | 400 in 0.1 s | 43 MiB | all saved |
| 8 MB of OTLP with 90,000 real points | saved in 0.6 s | 141 MiB | all saved |
| 2.4 million new series with 1,000-byte labels, in 15 s | saved | 772 MiB | all saved |
| 300 stalled uploads | aborted as needed | 223 MiB | all saved |

- **zstd.** The first design doubled the capacity given to `DecodeAll` until the output fit. The library does not always report a short buffer as such: a valid body failed with "output bigger than max block size", which would have become a 400 and lost its samples. A body that declares its size is now decoded in one call, and any other through one of two stream decoders.
- **Stalled uploads.** A timeout alone fails other writes for its whole length, and a minimum rate refuses slow links on an idle node. So an upload is aborted only when its memory is needed, once it is 1 s old. By itself that still failed 9 of 91 small writes, in that first second. Keeping large uploads out of the last quarter of the memory removed those.
- **OTLP.** An empty element takes 2 bytes and becomes a struct of about 200, so no multiple of the body's size is a bound. The pass that already limited the nesting now counts elements by depth.

## Active series

The limit used the size of the store's head, recounted each second. A seal empties the head, so a limit of 200,000 admitted 890,000. After an explosion nothing was sealed, so the count stayed high for over 15 minutes.

Each replica now keeps three bits per series, one per minute, and counts a series when it turns active or inactive. Labels are read only then, once per producer if the limit is by `job`. Setting the bits is 1.9% of a node's profile at 695,000 samples/s. The bits are not in checkpoints: they decide no outcome of apply, and one scrape restores them.

Exact counts were not enough on three nodes: each leader admitted the whole free capacity before it saw the others' series. A leader now keeps at most a sixth of it in flight, or one command, and later ones retry. One run each:

| Limit and load | Admitted before | After |
|---|---|---|
| 200,000; 12 parallel writers of 5,000 series each | 270,000 | 225,000 |
| 1,000 per job; one write of 5,000 series over all partitions | 2,300 | 1,108 |

The remaining excess was the one command, of any size, that each leader could always have in flight. A leader now proposes only the admitted series of a larger write, and the sender repeats it. In a model where followers lag by one commit, a sixth still overshoots by 10% of the free capacity, and a twelfth converges. A minimum of 0.1% of the limit per commit bounds the number of commits. With the first load above, in three alternating runs on a shared machine:

| | Admitted | Slowest write, s |
|---|---|---|
| Whole commands | 225,000; 240,000; 230,000 | 0.60, 0.66, 0.63 |
| Partial commands | 200,643; 200,728; 200,946 | 0.75, 1.03, 1.09 |

## Exact limits

The excess follows the followers' lag. Wrong guess: that it came from the minimum part per commit. With a hundredth of that minimum, three leaders on a busy machine still admitted 19,004, 19,195 and 19,541 series for a bound of 19,000.

| Option | Verdict |
|---|---|
| A quota per partition, decided in the log | Unfair to a large exporter, and it converges by one barrier per round. Not built |
| Reserve on every replica's node | Needs a release, and a timeout for a dead leader. Not built |
| Record a claim, then read the other leaders' counts and claims | Chosen: no state on the peer. Exactly 19,000 in nine of nine runs |

It costs one round trip per message with new series, and only within a million series of a limit.

The bits and counts are now in the checkpoint. Before, a restarted node counted from 0 until every series had been scraped again.

A limit per job does not protect the other jobs if they already hold over a fifth of the node's limit, or if that limit was lowered. A reserve closed to large jobs would refuse a large steady job before a small exploding one. It is therefore closed by growth over a 30-minute moving average. The price: a new cluster with one job gets 95% of the limit at first.
