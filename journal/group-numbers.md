# Groups travel as numbers

## Problem

Full Kubernetes saturated three machines, and a node allocated 1 GB/s. A summary has up to 500,000 groups with 100 to
550 bytes of labels each, and a cell of 9. Every pane encoded those labels, decoded them into one string each, hashed
them to merge the nodes' tables, and compared them with the tiles'. Every remote read did the same again, and every rule
sorted them. In that profile, encoding, decoding, merging and sorting took about 12% of the CPU, compressing and moving
frames 7%, and the collector 12%.

## Options

| Option | Outcome |
|---|---|
| Send a 16-byte hash per group | Not built: an unknown hash needs a second round trip, and each row is still a cache miss |
| Send the difference from the last table | Not built: both sides keep every table, and must agree on which was last after lost replies and hedges. A numbered row costs about 10 bytes, so there is little left to gain |
| The request lists the sender's numbers that the receiver knows | Chosen (`2e7f805`) |

The operators already number their groups, append-only. Each numbering now has a random ID. A receiver keeps one dictionary per
summary, and per numbering an array that translates into it. Its request carries a bit per known number. The sender keeps
nothing, and a call holds on to the arrays that it announced, so no failure needs handling: an unknown ID means all labels.
Relays and owners number what they send in the same way.

A dictionary never drops a group. It is replaced once a third of it has been unused for 1.5 to 3 minutes, which costs
what every pane did before.

## Selections belong to the dictionary

At first each view of each tile set kept its own filtered, regrouped and sorted list, and renumbered it as groups ended
(`2e7f805`). A cold start has many sets per summary, and building these lists took 4.4% of its CPU. `da0c86f` moved them to the
dictionary. Tile sets, pane widths and windows now share them, and the renumbering code is gone. The graph reads rows in number order, which
needs no sort.

## Measurements

One pane of 300,000 groups with 60 bytes of labels (`BenchmarkManyGroups`, and the same stages on the old code). Three
alternating runs on a shared machine at a load average of 50.

| Stage | Before, ms | After, ms | MB allocated |
|---|---|---|---|
| Encode | 16, 16, 16 | 11, 8, 9 | 23 to 4.9 |
| Decode and merge | 112, 181, 101 | 10, 9, 12 | 69 to 7.2 |
| Append to the tiles ([packed](packed-tiles.md) too) | 31, 27, 32 | 9, 6, 8 | 13 to 0.3 |
| Finalize a rebuild in label order | 212, 199, 214 | 27, 22, 20 | 14 to 11 |
| Send rows to a reader | 49, 71, 47 | 12, 12, 17 | 66 to 7.0 |

At full size, with many other changes, Kubernetes then ran on about 7 cores. Dictionaries held 5.2 GB of labels on the three nodes,
and 2.2 GB once windows and filters shared them and the compiler trimmed rows (one run each; not measured apart).

## Wrong guess

I expected the steady advances to dominate. The collapse came as much from whole-range loads that timed out and began
again, and from encoders that doubled their buffers: 16% of all allocated bytes, until they measured their output first.
