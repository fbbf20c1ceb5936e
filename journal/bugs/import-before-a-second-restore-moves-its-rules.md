# An import before the restore of a second tenant moves the start of its rules

Open. Both effects are regressions of commit 11146b37.

- **Found by:** a model's independent test of [that fix](import-of-a-second-tenant-loses-recorded-samples.md), on one node and on three.
- **How it showed:** A replacement restored one tenant. The second imported, and was then restored. After an import of an hour of the day before, the backlog of a delayed host left 28 points at 1 instead of 2. After an import of another job up to the present, the senders' backlog got 0 of 116 points. All commands exited with 0. Both cases pass on the code before that commit. The first passes on release 60c1749 too, where the set-up of the second fails.
- **Cause:** `BeginTenantHistory` gives the importing tenant a start, which bounds all its rules, also later ones. The import moves it to its own end, and the restore, which now skips history, to the backup's. So the restored group computes neither the backup's last 10 minutes nor any step up to the import's end. A first tenant has [the second effect](import-ends-the-wait-for-restored-senders.md) too.
- **Why the commit stays:** Without it, the plain import of a second tenant silently loses or doubles acknowledged samples. These cases need an import between two restores, and keep every raw sample.
- **Fix:** None was tried. No independent test could have checked another change before the release.
- **Test:** `TestImportBeforeTheRestoreOfALaterTenantMakesItsPointsFinal` and `TestImportBeforeTheRestoreOfALaterTenantSkipsTheStepsOfABacklog` are expected failures.
- **Lead:** In one run, a later tenant's sender that began before the end of its import had 118 of 139 points, without any restore.
