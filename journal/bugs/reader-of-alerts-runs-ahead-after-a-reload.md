# A reader of `ALERTS` runs ahead of its input after a reload

- **Found by:** a model's independent tests, stops/01, readers/03 and readers/04.
- **Shows:** Steps are overdue at a reload that lengthens the interval, raises the `query_offset`, or removes, relabels or moves the rule that is read. `m > 0 unless on () ALERTS{alertname="Source"}` pages, and a rule that needs Source's alert misses it. A rule that the next reload restores loses those steps.
- **Cause:** `savedTimes.getLimit` takes the input's next step and offset from its new definition, and a removed rule is no prerequisite. A revision has no position among the rules, and a restored rule inherits no revisions.
- **Failed attempt:** Readers waited for the unsaved steps of their inputs' revisions, removed rules included. A removed rule writes no further marker, so on a healthy node its readers stalled for over 4 minutes (a model's independent test, readers/01). They also saw the same step of a removed later rule (readers/02). It is undone: its trigger was an ordinary reload, and that of the bug needs overdue steps too.
- **Related:** After a raised `query_offset`, a lagging minority's deferred steps wait for the rule's next step, so their page is that much later (a model's independent test). The undone change also applied them between steps; that part had no test of its own, and was not restored.
- **Open.** The scripts stops/01, readers/03 and readers/04, and `TestReaderRunsAheadOfARemovedRule`, are expected failures.

## Closed by [recomputed alerts](../recomputed-alerts.md)

A reader waits for the next step of each definition of its input, with that definition's order and offset. A removed input no longer counts once the reader has passed it or it is settled, which avoids the stall. A restored rule inherits its revisions. The scenario "a rule that is removed and restored keeps its earlier steps, and has none in between" in `internal/rules/alerting/testdata` replaces the expected failures above.
