# An import after the restore of a second tenant loses recorded samples

Open. Release 60c1749 has it too.

- **Found by:** a model's independent test of [the fix for a second tenant's import](import-of-a-second-tenant-loses-recorded-samples.md).
- **How it showed:** Two tenants of a backup of 2 days ago were restored one after the other. The second imported the time since then, with its recorded series. 5,795 of 11,516 samples of that name remained, and the import exited with 0. After one restore of both tenants, all remain.
- **Cause:** That fix gives no start to a tenant with samples, as a restored one has. So the import omits its recorded samples as steps of the rule, which then skips those that are over a day old.
- **Fix:** None has landed. The second attempt below passed, but no independent test could have checked it before the release.
- **Test:** `TestImportAfterTheRestoreOfALaterTenantLosesRecordedSamples` is an expected failure.

## Attempts

Each case ran once, on one node.

| Case | Unchanged | A start for the tenant | No omission of old steps |
|---|---|---|---|
| The case above, of 11,516 samples | 5,795 | 11,515 | 11,515 |
| The same, with a watermark that advances by 6 hours at a time | 11,516 | 11,515 | 11,516 |
| After the restore, an import of older history, and then late samples for 28 points | All corrected | None corrected | All corrected |
| After the restore, an import of another job, and then a backlog of 116 steps | 116 points | 0 | 116 |

The check allows one sample more or less.

1. **A start for the tenant** failed. `BeginTenantHistory` stored the tenant's unstored points, and started its rules at the watermark. That extends [both regressions of such a start](import-before-a-second-restore-moves-its-rules.md) to imports after the restore.
2. **No omission of old steps** is the one to continue. In `OmitRecordedSamples`, a recorded sample was kept if it was over a step after the watermark, and older than the clock minus the lateness window and `ruleset.MaxBacklog`. Six earlier cases of imports still passed, as did the package's tests of imports and restores, and the expected failure got its correct count. From reading, it leaves the omitted steps that become a day old while the watermark is still held.
