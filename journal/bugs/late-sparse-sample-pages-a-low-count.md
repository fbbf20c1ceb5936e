# A late sample of a sparse series paged a low count

- **Found by:** a model's independent test.
- **How it showed:** A series had an interval of 37.5 minutes, and one sample was 45 s late. `(count(backup) or vector(0)) == 0` with `for: 1950s` paged, and `absent(backup)` did not.
- **Cause:** The interval of a series is taken from the samples within twice the rule's window. The `for` counted toward that only under `absent` and `unless`.
- **Fix:** It counts for a low total too.
- **Test:** "so is one whose absence a low count or a recording rule tests for most of its interval" in `internal/rules/alerting/testdata/waiting.txt`.
