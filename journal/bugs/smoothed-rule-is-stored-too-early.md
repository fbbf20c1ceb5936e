# A rule that reads after its step was stored too early

- **Found by:** a model's independent test, relabels/05. The other forms were found by reading, and then by unit tests.
- **Showed:** The stored points of `increase(x[5m] smoothed)` lacked a late sample after their step, and differed from the expression. So did those of `x offset (1m - 6m)`, and of `@ end()` with a negative offset inside a subquery with a positive one.
- **Cause:** A rule's lookahead counted only literal offsets, and subtracted a subquery's positive offset from every selector in it.
- **Fix:** `computeLookahead` adds the lookback delta for `smoothed`, evaluates duration expressions, and ignores positive offsets of subqueries.
- **Regression:** the lookaheads of all inputs were added, so a reader of about 290 `smoothed` rules was never stored (a model's independent test, readers/05). Only the longest path now counts (`TestLookaheadIsThatOfTheLongestPathOfInputs`). That missed paths through a cycle (a model's independent test, paths/01), so a reader of a cycle keeps the sum (`TestLookaheadCoversEveryPathThroughACycle`).
- **Left, as the limit below:** A fixed `@` time after the step. It can be any distance ahead, and points stay computed for only 24 hours, so no wait was tried. A bounded wait was rejected on paper: a distant time would keep the name and its readers at that bound, and their points would still lack the sample. In Prometheus such a step has no sample from that time either.
- **Test:** `TestStoredPointsIncludeLateSamplesAfterTheirStep`.
- **Cost:** Names with `smoothed` stay computed 5 minutes longer. A deletion of their inputs retains no samples for them, as for negative offsets. Not measured.

**Limit.** A point whose fixed `@` time is over a lateness window after its step lacks the samples of that time. Two histories are equal until the point is stored, and differ in the sample at that time; a stored value is wrong in one of them. Never storing it fails too: the time can be further ahead than the retention, and the point's other inputs expire first. Prometheus's point lacks that sample as well. Test: `TestStoredPointIgnoresASampleAtALaterFixedTime`.

A model that did not write this proof checked it. It proves a limit only for a time beyond the retention: for a nearer one, a system could wait. That case is no wrong answer, because a rule means the same as in Prometheus, whose step never has a later sample.
