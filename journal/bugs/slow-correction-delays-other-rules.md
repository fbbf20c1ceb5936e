# The slow correction of one rule delayed all others

- **Found by:** a model's independent test, which saw delays of 39 and 57 s once, and did not trace them.
- **How it showed:** A rule has 300 rows, and a label template that ranges over a query of 3,000 rows. When 13 steps of its input arrived late, four steps of an unrelated rule of that node and tenant were 62, 47, 32 and 17 s late. Without the template, none was over 1 s late.
- **Cause:** A rule whose labels are expanded at every step ends a batch of new steps after 5 s, but [a correction cannot end early](catch-up-exceeds-the-template-limit.md). It ran in the main group until the batch's timeout of a minute. A background group would not have helped, since it held the evaluator's mutex while it expanded templates.
- **Fix:** After 5 s in a shared group, the correction is abandoned, as after a transient error, and the rule repeats it in a group of its own. A rule that is alone in a background group releases the mutex while it expands labels. In the same case, the unrelated rule was at most 9 s late, and `ALERTS` had the 4,568 samples of the run without the template. Each figure is from one run on three busy cores.
- **Rejected:** Making the steps unread after 5 s, as after a minute. A rule whose corrections often take 6 s would read all its rows again each time, and might never reach a new step.
- **Test:** `TestSlowCorrectionDelaysNoOtherRule`. It fails without either half of the fix.
- **Cost:** Such a correction repeats its query and its first 5 s.
- **What remains, from reading the code:** With 8 background groups, no further one is added, and a correction stays in its group. A slow query delays the main group for one batch, as before.
