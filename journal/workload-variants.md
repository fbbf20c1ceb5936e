# Fleets, pairs, OTLP and pages in the load generator

The targets name many fleets, pairs of senders, OTLP and the delay of pages, and the generator could measure none. Figures are single runs on 4 cores of a busy machine.

## Many fleets

| Option | Outcome |
|---|---|
| One run per fleet, each on its own machine | Not built: no run could check a query across fleets, and a fleet could not be split |
| One fleet that is the union of all, divided by the existing shards | Chosen: the senders, the ledger and the merge of reports are unchanged |

The price is that every shard builds every fleet. For 33 of full size, `loadgen rules` took 41 s and 8.9 GiB on Kubernetes, and 14 s and 2.2 GiB on Moraine. One shard of 2,000 of that Moraine, 1.02 billion series in all, ran against one node. Three shards of 33 small Kubernetes fleets, 397,000 series in all, had no miss and no wrong answer. A whole run of full size has not been tried. There, a group of most global queries exceeds the default `--check-series`.

- The `fleet` label is a field of the templates, so all fleets share one set. Adding the field renumbered the later ones, which salt the container IDs; a test now pins the requests of existing seeds.
- Instances differ between fleets. Otherwise 33 exporters of a million series would share one partition and one producer.
- A fleet's queries get their matcher through the parser. The first version missed the burn-rate alerts, which have no template.
- Aggregations drop the label, so each recording rule sets it. The checker skips rules whose labels contradict a selector; otherwise it would evaluate every fleet's.

## Pairs

Real replicas scrape at different times, and the server may keep either, per series. No point could then be checked strictly. Both senders therefore have the same timestamps and delays. They race for every series, but this does not exercise the gaps of a takeover.

## OTLP

Requests are built with the Collector's `pdata` and gzipped: 0.27 million samples per generator CPU-second, against 4.9 million for remote write in a run of the same size. A live fleet of full size would take about 6 cores. Precompressed templates do not carry over to gzip, and no faster encoder was built. Only `job` and `instance` are resource attributes, so the series equal those of remote write: the checker is unchanged, and history can load in bulk. Resources with further attributes, and `target_info`, are not exercised.

## Pages

A small workload's alerts rarely begin to fire in the measured time, so four probe rules take turns, one per step. The time of a publication is known only between two polls. The earlier one is used, so the delay is never understated. A page counts in the span of its step, which keeps the catch-up of history out.

Three nodes, 24,000 to 42,000 series, 4 pages per run:

| Event | Longest publication to page, s | Longest step to page, s |
|---|---|---|
| All nodes restart | 0.15 | 5.3 |
| Rolling restart | 10.2 | 20.1 |
| A node is killed for 15 s | 12.0 | 13.6 |

Wrong guess: that `--visibility 1s` would shorten the end-to-end test. Epochs are 2 to 6 s apart, so the checker rightly missed the newest samples. The test uses the default of 30 s.
