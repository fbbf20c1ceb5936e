# A restore reported success for a tenant whose samples had all expired

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** one tenant had only samples that were 20 days old, and another was current. A restore by samples into a retention of 15 days exited 0, without any sample of the first.
- **Cause:** each tenant checked the retention cutoff right after its own finish, before later tenants moved the shared watermark.
- **Fix:** all tenants finish first. Each is then checked at the last epoch, and the error names every tenant that lacks something.
- **Test:** `TestRestoreNamesATenantWhoseSamplesHaveAllExpired`.
- **Cost:** none.
