# One waiting alert failed federations and remote reads

- **Found by:** a model's independent test. No release has it: [the refusal of incomplete `ALERTS`](raw-reads-misstate-coverage.md) caused it.
- **Showed as:** one of 20 hosts stopped while its alert fired. For minutes, a Prometheus that federated `ALERTS` and another job got 422 for the whole scrape, and so did a remote read of `{job="shop"}`.
- **Cause:** every remote read that could select `ALERTS` was refused, which any selector without a name can. A federation that named them was too, although it has no `end` with which to avoid the wait.
- **Fix:** only an export or a remote read that names `ALERTS` or an `alertname` is refused. All other reads get `X-Panedb-Warning`. A federation states the timestamp of each newest sample, so that of a waiting alert is only older.
- **Rejected:** refusing a read without a name only if it returns `ALERTS`. A stopped host would still fail every read of its job.
- **Test:** `TestRawReadsStateWhatAQueryStates`, which had asserted both refusals.
- **Cost:** Prometheus does not read the header, so a remote read without a name can lack the newest steps of a waiting alert, as in bbeab1f.
