# One long window prevents the correction of all restored groups

Open. Release 60c1749 has it too. The parent of commit 57ce6ebb passes, so that commit brought it back for these tenants.

- **Found by:** a model's independent test of [the fix for a backlog before a restore](backlog-before-a-restore-misses-a-restored-group.md).
- **How it showed:** As there, but the group had an unrelated rule with a window of 30 days, under the default retention of 15. Of 20 points, 13 stayed at 1 instead of 2, and the restore exited with 0.
- **Cause:** `canKeepInputs` decides for all rules of the tenant at once. From reading, it is always false with a `--retention` of a day or less.
- **Why 57ce6ebb stays:** Without it, a restore replaces right points with ones whose inputs have expired, which was a regression.
- **Fix:** None was tried. The decision should be by recorded name, with the rules that it reads.
- **Test:** `TestLongWindowOfAnotherRulePreventsTheCorrectionOfARestoredGroup` is an expected failure.
