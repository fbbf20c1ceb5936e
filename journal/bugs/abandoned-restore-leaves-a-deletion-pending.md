# `restore --abandon` left a deletion pending for good

- **Found by:** a model's reading of the code, and then reproduced on real nodes.
- **How it showed:** A restore was killed between the begin of a tenant's pending deletion and its confirmation. The restore of a backup without that tenant abandoned it, and exited with 0. The deletion never ended.
- **Cause:** A restore confirmed the deletions of an abandoned one only in the tenants to which it sent samples.
- **Fix:** With `--abandon` it ends by confirming, in every tenant, those whose restore no longer has a lease. Such a deletion keeps all its samples, since nothing tells them from the senders'.
- **Test:** `TestAbandonedRestoreLeavesNoDeletionPending`.
