# An import after the restore of a second tenant loses recorded samples

Open. Release 60c1749 has it too.

- **Found by:** a model's independent test of [the fix for a second tenant's import](import-of-a-second-tenant-loses-recorded-samples.md).
- **How it showed:** Two tenants of a backup of 2 days ago were restored one after the other. The second imported the time since then, with its recorded series. 5,795 of 11,516 samples of that name remained, and the import exited with 0. After one restore of both tenants, all remain.
- **Cause:** That fix gives no start to a tenant with samples, as a restored one has. So the import omits its recorded samples as steps of the rule, which then skips those that are over a day old.
- **Fix:** None has landed.
- **Test:** `TestImportAfterTheRestoreOfALaterTenantLosesRecordedSamples` is an expected failure.
