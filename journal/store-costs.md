# Store: the cost of each stage

These figures include [verified reads](store-verified-reads.md) and the [index tiers](store-index-tiers.md). They predate [runs of rows](store-runs.md).

```sh
go test ./internal/store -run '^$' -bench Partition -benchtime 1x
go test ./internal/store -run '^$' -bench Churn
go test ./internal/store -run '^$' -bench KubernetesIndex -benchtime 1x
```

Medians of three runs on an AMD EPYC (Zen 5) virtual machine: 200,000 Moraine series, 87 minutes, cold CPU cache.

| ns per sample | Resolve | Append | Seal | Compact |
|---|---|---|---|---|
| Whole scrapes | 7 | 26 | 31 | 39 |
| Prometheus's batches | 55 | 67 | 48 | 49 |

Scanning 5 or 60 minutes takes 100 or 570 ns a series, and about four times that for a metric with one series per host. A 75-minute block has 1.15 bytes a sample, and the index 34 a series.
