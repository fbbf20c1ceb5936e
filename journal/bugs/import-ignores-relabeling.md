# Imports ignored the tenant's relabeling

- **Found by:** a model's independent test.
- **Showed as:** `panedb import --tenant`, and `/api/v1/import` with the admin token, stored a label that the tenant drops. History and live samples became different series.
- **Cause:** Only the path of ordinary writes relabeled.
- **Fix:** The node relabels each series of an imported page before anything else sees its name, with the same function. It hides replica labels from the rules, as a write has removed them by then. A restore is not relabeled: its samples have passed the rules once, and a rule need not be idempotent.
- **Test:** `TestRelabelingAppliesToImportsAndSeesTheTenant` in test/tenants.
- **Cost:** The commands of releases that send no `restore_id` cannot be told from restores, and are not relabeled.
