# An unchanged alert rule lost its alerts

- **Found by:** a model's independent test, rules/19.
- **Showed:** Removing a file resolved the alert of an equally named rule in another file.
- **Cause:** Rules of equal group, name and labels were numbered by position.
- **Fix:** A reload matches old and new rules of equal name and labels by group, expression and file name, and stores their IDs. A rule that only changes its group keeps its alerts too.
- **Test:** `TestAlertsContinueThroughRemovedFilesAndRenamedGroups`.
- **Cost:** The rule set has a new field, `id`, from cluster version 2 on.
