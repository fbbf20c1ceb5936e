# Retention changed a recorded point before it was stored

- **Found by:** a model's independent test, with no fault: `sum(sum_over_time(errors[1d]))` under `--retention 1d`.
- **Showed as:** a point was 2439 at its own watermark, 1424 sixteen minutes later, and was stored so. With `--max-lateness 6h` each point lost a quarter of its window.
- **Cause:** a point is its expression until the lateness window has passed it, and the cutoff followed the current watermark meanwhile.
- **Fix:** the document `rule-input-ages` has the oldest input of each tenant's recording rules. The coordinator pauses the cutoff until it is that age, the lateness window and 30 minutes behind the watermark.
- **Rejected:** a longer retention in each node's report, which a restarted node would send only after it has loaded the rules. And following the boundaries themselves, which needs a commit for each stored range, and comes too late for a watermark that jumps.
- **Still inexact:** a window longer than the retention, a retention that the size limit has shortened, and points that stay unstored for over 30 minutes more.
- **Test:** `TestInputsOfRecordingRulesExpireOnlyAfterTheirStepsAreStored`, `TestCoordinatorLearnsTheOldestInputOfRecordingRules`.
- **Cost:** with such a rule, all samples stay for up to the lateness window plus 30 minutes longer. It needs cluster version 6.

## What is still inexact

`TestRetentionExpiresInputsOfUnstoredStepsWithALongWindow` is an expected failure for the first two cases.

- **Failed:** pausing the cutoff for the whole window, also beyond the retention. The first case then passed. But `TestInputsOfRecordingRulesExpireOnlyAfterTheirStepsAreStored` failed: with `--retention 1h` and a window of a day, nothing expired any more. Any tenant's rule with a window of a year would so fill all disks. It was undone. Against the size limit it would have to ignore that limit.
- **Not built:** cutting the window at the retention. It makes such a point stable, but changes the extrapolation of `rate`, and does not help against the size limit.

The first value of such a point already lacks a part of its window.
