# Store: verifying every read

## Problem

A 64 KiB page was verified at its first use only. The kernel may read it from the disk again at any time, so later damage gave wrong answers until the scrub came, and compaction rewrote it under a valid checksum.

## Options

| Option | Outcome |
|---|---|
| Verify again only in compaction, or let a pass expire after some seconds | Not built: both leave a window |
| Copy verified pages into the process | Not built: the live index alone would add about 40 anonymous bytes a series |
| A checksum for each row or frame | Not built: it covers neither the index nor a search that finds nothing |
| Pages of 512 bytes, verified again for each reader | Chosen (95aa1ce). It costs 0.8% of the disk |

CRC-32C and XXH3 both took 57 ns for 512 bytes on a loaded machine, so the checksum stayed. Three things keep the cost low:

- A binary search reads unverified data and verifies only the two neighbors of its result, which prove it.
- A hash lookup that hits proves itself: the ID is folded into the stored hash and must lead back to the row. Only the creation of a series verifies its misses.
- Each store remembers 2,048 verified pages, and forgets them whenever a reader opens.

Producers are not verified: they decide scan order and lag reports, and no answer. Merges recompute them.

## Cost

Medians of three alternating runs of `BenchmarkPartition` with 400 hosts, da79500 against 68af03f. The new index and row table are in the same comparison.

| Cold CPU cache | Before | After |
|---|---|---|
| Wide metric, 5 and 60 minutes, ns per series | 86; 505 | 103; 574 |
| Narrow metric | 396; 1,637 | 477; 2,058 |
| One host's panel, µs | 32 | 40 |

In profiles of three overloaded full-size nodes, verification was 1.8 to 3.8% of the CPU time.

## The fault guard

Every entry point of the store now recovers from faults, so label values must be copies: a borrowed string could fault in the caller. Copying and verifying them one series at a time took 1.1 µs against 0.1, and 23% of the operators' time on Kubernetes. `LabelTable.ReadRows` does it once for each distinct value.

The test flips a random bit after a first read, then reads, writes or compacts, and requires the right result or `store-corrupt`. It makes 300 flips, and passed once with 6,000.
