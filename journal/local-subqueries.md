# Subqueries and long lists that a small node refused

## Subqueries

`max by (job) (max_over_time(rate(x[5m])[30d:5m]))` gathered every inner point. With 400 pods that are replaced daily, that is 830 MB, 97% of it absent.

| Design | Verdict |
|---|---|
| Sparse rows in the final operators | Not built: every operator, tile and codec assumes a dense matrix |
| Always evaluate subqueries in partitions | Not built: the graph adds one inner step per refresh, and a partition would compute the whole window |
| In partitions if the inner steps span over 49 hours, or after a refusal for memory | Built. Rules take only the second path |

A subquery is a nested pass over one shard, clipped to the lifetime of its [cohort](long-ranges.md). The query above took 468 CPU-ms before and 29 to 35 after, by the method of that page.
A subquery over a sum across instances stays a final operator; its rows are groups.

Partitions cannot compute a subquery over `histogram_quantile` or native histograms, and per pod those were still refused. Such a subquery
is now evaluated in slices of time, and keeps only its present points. With 160 pods over 30 days, a p99 per pod takes 6 CPU-seconds from
classic buckets and 26 from raw native histograms (one run). Over 5 days, slices within 64 MiB gave the bytes of one pass within 4 GiB.

## Lists of literals

Prometheus makes a hash set only of a list without parentheses, escapes or dots, and Grafana sends all three. 3,000 hosts in two matchers reserved over 60 MB a panel.

- `labels.Matcher` has no constructor that takes a function. `literalset` sets three private fields by reflection, and its test fails if the library renames one. A type of our own would need a parallel syntax tree.
- An unescaped dot is a wildcard, so a value is looked up once for each distinct arrangement of dots.
- A set has no `SetMatches`, which the index would copy for each of its parts.
- Raising `--query-max-text-bytes` would admit megabytes of operators too, so a list counts a sixteenth instead. A node of 1 GiB answers 24 concurrent panels of 3,000 hosts, and 4 of 60,000; more were not tried.
