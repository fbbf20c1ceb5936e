# An import lacked the external labels of its source

**Found by** a model's independent test, reports/33, and an observation of the keeping tests.

**Symptom.** Thanos blocks of two clusters merged into one series, with a rate of 83 instead of 2. The documented move from Prometheus doubled every sum while both systems ran.

**Cause.** External labels are in no block's index. Thanos has them in `meta.json`, and remote write adds them.

**Fix.** The labels of `meta.json` are added, as are those of `panedb import --external-label`, which the procedure now passes. A data directory does not hold Prometheus's configuration, so they cannot be found out.

**Test.** `TestThanosBlocksKeepTheirExternalLabels`, `TestImportOfADataDirectoryContinuesTheSeriesOfRemoteWrite`.

**Cost.** Series from Thanos blocks have more labels than before.

The first fix also added `__org_id__` and `__out_of_order__`, which split one series into three (a model's independent test, tools/05). They are dropped now, as Mimir drops them; tenants stay apart with `--external-label`.
