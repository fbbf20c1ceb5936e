# An alert waited for series that could not change it

- **Found by:** a model's independent test.
- **How it showed:** One unrelated host delivered 2 or 3 minutes late, and an alert with current inputs was as late, in four cases:
  - `load > 1 or absent(load)`, for every host;
  - an alert over a name that one recording rule per service writes, each with a constant label;
  - an alert over a recording rule that had been edited to exclude that host, for two days after the edit;
  - an alert over a recording rule whose `query_offset` covers the lag, and so hides the awaited samples from it.
- **Cause:** A row waited for every selector below its rule whose keys it matched, and a selector under `absent` or `sum` has no keys. Keys say in which labels a row equals its series. They cannot say that a selector reaches only some rows, or only some steps.
- **Fix:** Each selector has a `Reach`: the constant labels of the recording rules above it, the labels that the right operand of an `or` above it can have, the last step of an ended recording rule, and the delay of their query offsets. It only removes waits of single rows, so the tracked groups stay shared between rules.
- **What remains:** The markers of a rule, and the awaited alerts that it tells its readers, ignore `Reach`, so a reader of its `ALERTS` still waits in these cases.
- **Tests:** the scenarios from "the absent() of an or holds only its own row" on, in `internal/rules/alerting/testdata/waiting.txt`. Each asserts the step at which each notification is sent.
