# The write path

## Problem

Decompressing and unmarshaling a remote write request with `prompb` took 2,626 ns and 26 allocations
per sample (10 labels). At 1.5 million samples/s that is 4 cores before anything is stored. The goal
was 400 ns for the whole path on one node.

All figures come from a shared EPYC virtual machine while other jobs ran. Its speed has two modes: one
binary decoded at 124 and at 255 ns per sample in consecutive runs. Versions were run alternately.
Snappy alone (38 ns in the fast mode, 55 ns in the slow one) shows roughly which mode a run was in.

## Decoding

A series key is the remote write 1.0 encoding of sorted labels, so a clean sender's bytes are hashed
in place. The decoder must walk the labels anyway, to find `instance`, and checks their order on the
way. The first plan was to hash any bytes and canonicalize only when the leader does not know the
hash. That was dropped before it was built: a sender with unsorted labels would pay a second round
trip on every request.

`BenchmarkDecode`, ns per sample, snappy included, slow mode:

| Change | Input | Before | After |
|---|---|---|---|
| Own decoder instead of `prompb` | 1.0, sorted | 2,626 | 236 |
| Index arithmetic in a helper instead of reslicing | 1.0, sorted | 233 to 255 | 263 and 267, once 182: no clear gain |
| Labels as pointer-free spans, sorted by 8-byte name prefix, copied 32 bytes at a time | 1.0, unsorted | 847 to 1,114 | 564 to 573 |
| The same, with references decoded in one loop | 2.0 | 643 to 836 | 540 to 543 |
| An inner loop with no calls, comparing name prefixes | 1.0, sorted | 254 to 296 | 188 to 194 |

The second row was a wrong guess: the helper was not inlined, and the call cost what the slices had.
Remote write 2.0 is slower than 1.0 because its key must be built. The text parser takes 2,759 ns and
was left alone.

## Routing and the log

The receiving node keeps no series cache: it would need every series of the cluster. It sends hashes,
and the leader asks for the keys it lacks. Labels are validated only then, since an invalid key is
never stored and so is never known.

A refusal is a count and a first index per reason, from apply to the reply, so a flood of refused
samples allocates nothing per sample. Values are logged without their trailing zero bytes, and IDs
and timestamps as runs. The best case, 1,000 consecutive series with the value 1, is under 2.6 bytes
a sample.

A syntax error in the text import refuses the whole request. Continuing after it needs a new parser,
which forgets the current `# TYPE` and would then normalize `le` differently for the rest of a family.

Reading the libraries showed three hazards, each now tested: pdata recurses without a depth limit,
Prometheus's text lexer takes a NUL at the start of a line for the end of input, and a 2.0 body parses
as an empty 1.0 message, which would be acknowledged.

## The whole path

`BenchmarkWritePath`, one node, 1 million series, one run each: **523 ns** of CPU per sample with one
request per scrape, and **621 ns** with batches that mix 200 hosts. Both miss the 400 ns goal.

The profiles cover 61 scrapes, series creation included. In ns per sample:

| Stage | Per scrape | Mixed |
|---|---|---|
| Read and decompress | 61 | 67 |
| Decode and hash | 136 | 143 |
| Resolve hashes | 58 | 119 |
| Split, encode, enqueue, wait | 59 | 103 |
| Apply | 100 | 125 |
| Write blocks | 64 | 88 |

Not tried yet: half or more of the resolve time is Go map lookups in the store's memtable, which
holds series until their first checkpoint; apply calls `ProducerOf` for each sample instead of each
run; and a mixed request allocates a closure and takes the host's lock for each of its 64 partitions.

## Keys on a real network

The first run of full Moraine on three separate machines (links of 30 to 50 MB/s between two nodes)
spent over two minutes on its first scrape, with writes timing out and leaders changing. Each of the
31 million keys, 270 bytes on average, crossed the network up to three times and entered each log
once. On loopback this had been invisible. Compressing the key list of each command and peer message
with S2 was the only change to this path between these two runs:

| Keys | Series created per second | First scrape of 31 million series | Refused writes |
|---|---|---|---|
| Plain | 0.1 to 0.39 million | about 135 s | over 2,000 |
| S2 | 1.0 to 1.3 million | about 28 s | none |

Compressing every peer message was not tried: after creation two thirds of a message are hashes.
