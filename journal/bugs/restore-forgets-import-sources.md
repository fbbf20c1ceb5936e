# A restored cluster merged an import into the series of an earlier source

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** the source refused a block of a second server with equal series. Its restored copy accepted it, and a rate of 100 became 329,403.
- **Cause:** the documents with the sources of imports were not in a backup.
- **Fix:** the manifest has them for each tenant, and a restore registers them as an import does, before it sends anything. So it also fails if the cluster has imported another source under the same labels.
- **Test:** `TestRestoreKeepsTheSourcesOfImports`.
- **Cost:** a manifest field. Earlier backups lack it.
