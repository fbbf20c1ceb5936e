# A refusal of metadata ended a restore before its first sample

- **Found by:** a model's independent test of the limit on the metadata of all tenants, before its release.
- **How it showed:** 22 tenants filled that limit. The restore of their backup by samples failed with `too-much-metadata`, and restored no sample of any tenant.
- **Cause:** A restore sends the metadata first, and took any error for its own end.
- **Fix:** It goes on, names the tenant at its end, and exits with 1, as for refused samples.
- **Test:** `TestRefusedMetadataEndsNoRestore`.
