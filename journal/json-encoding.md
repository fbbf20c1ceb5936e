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
