# Exact sums

## Problem

Sums must not depend on order, must be retractable, and are the inner loop of every rebuild. A maintained summary has hundreds of thousands of them, so their size is the summary's size.

Figures are from `go test -bench Vector ./internal/exactsum` (241 elements, in cache), one run each, on a shared EPYC virtual machine with other load.

## Representation

| Option | Bytes | Outcome |
|---|---|---|
| Dense fixed-point accumulator | about 560 | Not built: 3,600 groups by 241 panes would be 486 MB |
| Two words, and a side map for residuals | 20 | Not built: every read of a cell needs a map lookup, or a marker array, once any cell has spilled |
| Two words; a spilled cell has NaN in the high word and an index in the low word | 20 | Chosen |

With the NaN marker the fast path needs no test of its own. TwoSum on a spilled cell gives a NaN residual, which is the test that already detects an inexact addition, an overflow and a non-finite term. The price is that every later addition to a spilled cell takes the wide path. A retraction moves the cell back if its value fits two words again.

## Kernels

| ns per element | Scalar Go (0b70145) | AVX2 (dfb2ca3, "Vectorize the exact-sum kernels with AVX2") |
|---|---|---|
| Add a row | 4.0 | 0.94 |
| Merge a row | 6.4 | 1.2 |
| Round a row | 1.8 | 0.36 |

Wrong guess: I expected about 1.5 ns from scalar Go, for 12 additions with no dependency between elements. It measured 4.0. The scalar loops remain as the portable twin and for the last three elements.

Not vectorized: scattered adds at one step (5 ns), since 60 million per pane are 0.02 cores; and means (13 ns), since a 50-line panel needs 0.15 ms. AVX-512 was not tried.

## Means

Dividing the rounded sum rounds twice. The fast path computes the quotient and an FMA-based correction, and accepts the result if both ends of the correction's error interval round to the same float. Exact ties, which are common for counts of 2 and 4, go to a long division on the stack. Both are tested against `math/big`, ties included.

## Native histograms

Reducing schemas on addition, as Prometheus does, cannot be retracted: the finer buckets are gone when the coarse term leaves. So each bucket layout has its own sum, and schemas are reduced, exactly, only when the cell is rounded. Terms with different zero thresholds or custom buckets have no exact rule here, and those queries fall back to raw samples and Prometheus's result.
