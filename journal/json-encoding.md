# Encoding answers

## Problem

A fleet dashboard of 20 panels is 1.6 MB of JSON and about 48,000 points. Once its cells are maintained, printing floats with `strconv` costs more than reading them, and on a 50 MB/s link the bytes cost more than both.

All figures are from a shared EPYC virtual machine with a load average of 40 to 270 on 32 CPUs.

## Floats

The text must equal Prometheus's: the shortest digits that round-trip.

| Option | ns per point, three runs | Outcome |
|---|---|---|
| `strconv.AppendFloat` | 118, 132, 120 | Kept for magnitudes outside 1e-6 to 2^53 |
| Schubfach with one 64-bit product per bound, and 8 digits per word | 52, 53, 47 | Chosen (cad8727) |
| Cache the text of each point | | Not built: 35 bytes a point against 8, and it would not help a first answer |

From 1e-6 up the power of ten is at most 10^22, and 5^22 fits 64 bits. So the table has 23 exact entries and needs no error analysis. The three choices among candidates are arithmetic, because their branches are unpredictable. The test compares 3.9 million values with `strconv`, among them powers of two, short decimals and exact ties.

Wrong guess: I expected 25 ns. In a profile of a large answer the shortest decimal is a fifth of the printer's time; spreading and placing the digits is the rest. A range answer of 720,000 points fell only from 123 to 138 ms to 102 to 125 ms end to end (three alternating runs on a quiet machine, with other changes between the two commits).

## Compression

Ten rows of 241 full-precision points, two runs each:

| gzip level | MB/s | Ratio |
|---|---|---|
| Huffman only | 498, 526 | 2.08 |
| **1** | 183, 216 | 2.92 |
| 2 | 182, 190 | 2.96 |
| 5 | 84, 84 | 2.93 |

By calculation, level 1 takes 12 ms per MB on a 50 MB/s link against 20 ms without it, and breaks even near 1 Gbit/s. Loopback clients therefore get plain text. The gain on a real link was not measured by itself.

## An encoder for points

Once the epoch read took one round trip, gzip was half of the CPU time of serving the panel mix (0.37 of 0.68 s in a profile), three times as much as printing. A point is 16 bytes that repeat an earlier row and 17 digits that repeat nothing, and a general encoder hashes the digits and then builds Huffman codes that are always about the same.

`internal/api/pointzip` writes the same format. It searches only outside numbers, has fixed codes, and writes eight digits at a time. `go test -bench . ./internal/api/pointzip`, quiet machine, three runs:

| Answer | gzip level 1: µs; bytes per point | pointzip | Used |
|---|---|---|---|
| 40 rows of rates | 1,783 to 2,011; 12.1 | 627 to 700; 10.4 | pointzip |
| Top-k, 400 rows of 6 points | 474 to 543; 13.5 | 215 to 253; 13.3 | pointzip |
| 40 rows of small integers | 502 to 592; 4.4 | 577 to 752; 5.1 | gzip |
| 40 constant rows | 382 to 454; 3.2 | 394 to 421; 4.3 | gzip |
| One row of rates | 33 to 45; 12.6 | 26 to 46; 15.7 | gzip |

A sample of eight rows chooses between the two. The floor is 7 bytes per point, the entropy of the digits; DEFLATE needs about 19 bits more to name the time. Its effect on latency was not measured by itself.

Wrong guess: I expected 30 ns per point, and got 65 to 73. The first version took about 1.5 times that, because the test of a stale table entry was an unpredictable branch. Half of its time was the two searches per point.

## pointzip by itself, on the workloads' answers

The rows above are synthetic. I saved the answer to every range panel of each workload at 3,000 hosts, about 175 each, and sent them through the handler to a client that is not on a loopback address: `go test ./internal/api -run '^$' -bench Compression -answers 'DIRECTORY/*.json'`. Five runs on one CPU of a shared machine. Times include printing, and the pointzip column includes the answers for which the sample chooses gzip.

| Per answer: median µs (range); bytes | Plain | gzip level 1 | With pointzip |
|---|---|---|---|
| Moraine | 59 (56 to 63); 44,852 | 287 (277 to 337); 14,601 | 182 (157 to 221); 14,049 |
| With real clients | 41 (35 to 48); 27,067 | 163 (143 to 169); 9,146 | 113 (93 to 122); 8,903 |
| Kubernetes | 27 (23 to 32); 18,579 | 103 (96 to 121); 6,461 | 73 (65 to 83); 6,567 |

pointzip stays: it takes 30 to 36% less time, the ranges do not overlap, and sizes are within 4%. The gain is small in absolute terms: by calculation, 0.01 to 0.03 cores for 4,000 panels of these sizes. Printing alone costs 1.3 to 1.5 ns per byte.
