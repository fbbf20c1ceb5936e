# A slow restore gives long windows a part of the backup

Open; no fix was tried.

- **Found by:** a model's independent test.
- **How it shows:** A backup that ends an hour ago is restored by samples beside running senders, and a proxy delays its second page. `abs(sum(sum_over_time(sent[6h])) - sum(sum_over_time(received[6h])))` is 0 before and after the restore. An alert on it pages meanwhile, and a recording rule stores 160.
- **Cause:** `acquireLease` and `ListRestoredLabels` in `rules/recording/restore.go` compare the backup's newest sample with the unstored or unsettled steps plus `LookbackDelta` only. They ignore the windows and offsets of the rules, so the lease counts as settled and holds nothing.
