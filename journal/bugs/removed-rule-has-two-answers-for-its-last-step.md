# The last step of a removed rule had two answers

- **Found by:** a model's independent test.
- **How it showed:** After a reload removed a firing rule, a plain selector of `ALERTS` had its last step. An export, and a query that also read a recorded name or a corrected step, lacked it.
- **Cause:** The step that ends the alerts of a removed rule was 1 ms after the last one if no pane had closed meanwhile. A sample 1 ms after another is how a correction is stored.
- **Fix:** That step is at least 501 ms after the last, which no chain of corrections reaches.
- **Not changed:** The samples that earlier releases have written for such a removal. They equal those of a correction, and only the markers of their rule, which a series does not name, could tell them apart.
- **Test:** "the last step of a removed rule stays in ALERTS beside a corrected step of another" in `internal/rules/alerting/testdata/reloads.txt`.
- **Cost:** The `endsAt` of such an end is half a second later.
