# Rewrites hid equal label sets

- **Found by:** a model's independent test, rules/18 and rules/32.
- **Showed:** `count(max_over_time({__name__=~"raw|recorded"}[1m]))` answered in place of a 422. A rule `a or b` that failed at every step was `ok`, and restricted queries had its points.
- **Cause:** A wildcard aggregation was split into recorded and other names even if its operand drops names. The failure check kept the names of the rule's rows.
- **Fix:** Only operands that keep every label are split. The check sets the recorded name whenever a row can have a name.
- **Test:** `TestWildcardOverRecordedAndRawNamesFindsDuplicates`, `TestUnionWithEqualRecordedLabelsFails`.
- **Cost:** Such wildcard queries gather raw samples if they match an unstored point; not measured.
