# Store: behavior at full size

Profiles of three 8-core nodes with 30 million series showed costs that the benchmarks of one partition did not. Each figure is from one run unless it says otherwise.

## Seals in phase

Only the first head had a random size, and a history load or a log replay filled every head past it at once. The partitions then stayed in phase: a node made 0 to 15 seals in 30 s where 7 would be even, and its heads swung between 2.5 and 4.1 GB. The slab pool covers an eighth of that, and the first write to a slab took 3% of the node's CPU time, which we attribute to page faults.

| Option | Outcome |
|---|---|
| A random size for every head | Not built: heads would hold 8 scrapes on average instead of 14, and a seal costs mostly per series |
| A random size after a seal that is part of a burst | Chosen (f024bb3). In 50 simulations of 64 stores that start in phase, no eighth of the fifth cycle has over twice its share of seals |
| The same, with bursts measured in event time | Not built: it would shorten every head of a catch-up, when CPU is scarce |

That did not help after a restart, when all heads were near 4 GB again: a replay passes the limits faster than two checkpoints at a time can follow, and those seals are too far apart to count as a burst. A head that has passed its limit by a scrape now draws another. One burst can still follow a catch-up.

## Readers that wait

A query opens its readers before it is admitted. Under overload they kept sealed heads alive: 8 GB against 2.7. Opening them after admission is not possible, since the estimate needs the index. Each change of the view now moves the readers that are between calls, if their epoch could still be opened. A call only takes a shared lock, and the store only tries the exclusive one, so calls may nest.

## Huge pages in the page cache: no gain

Resolving a hash took 340 ns a sample at full size, against 55 in the benchmark, mostly in the first load of a hash slot. The guess was TLB misses. Aligned writes of 2 MiB did make ext4 map the files in huge pages (e8a6e0f, removed in d03d8c6), but with six stores, in three alternating runs, resolving took 47 to 57 ns against 48 to 58, and scans did not change. It was not tried at full size, where a request brings a partition only about 30 samples, so fewer misses overlap.

## Label reads

In a Kubernetes cold start, page checks were 6% of the CPU time, a third of that for labels, one cache miss after another. `LabelTable` now prefetches the pages of 64 values at once, and a selection first looks up the label with the most values, which a partition most likely lacks. Medians of three alternating runs of `BenchmarkKubernetesIndex`; all ranges overlap, so the gain is not proven:

| ns | Before | After |
|---|---|---|
| Five columns, per series: small and large namespace | 409; 218 | 292; 235 |
| Whole rows, per series | 883; 574 | 743; 531 |
| Selecting a pod of another partition | 24,900; 23,600 | 19,600; 19,100 |

## Not solved

Creating a series probes every archive. Archives hold up to 2 million series, so their number grows with churn times retention. Skipping old ones would give a returning series a second ID, which must then be equal on replicas whose archives differ, and merged by every read.
