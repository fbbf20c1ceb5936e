# Slow hosts behind several collectors held a start for their whole lag

- **Found by:** a model's independent test. Release 4df59eb paged in 1 s.
- **How it showed:** Hosts had the label `host`, and one of two collectors as `instance`. One host behind each was 200 s late, and `max(load) > 5` paged after 200 s.
- **Cause:** [The bounds](one-lagging-host-pages-a-low-count.md) exclude whole instances. Other labels were tried only if exactly one instance was incomplete, and no row was certain at any step. The scenarios for this fix found the rest of that kind: the certain row of a third collector kept the other rows waiting, and a label counted only if every incomplete series had it.
- **Fix:** The other labels are tried for as long as a row whose start waits is uncertain. The node counts the series that the incomplete values of each label select, and evaluates the rule by the three that select fewest, if those are fewer than by `instance`. An error of these further queries no longer releases a start that has bounds.
- **A first version** ordered the labels by their number of values. Six labels that all hosts share then hid the one that tells them apart.
- **Tests:** "nor do slow hosts behind several collectors" and the two scenarios after it, in `internal/rules/alerting/testdata/fleets.txt`.
- **Cost:** A start that really is uncertain now causes a count for each label, with several slow hosts too, within the same 5 s. Not measured.
- **What remains:** No label is tried while over 16,384 series of a selector are incomplete. The start then waits.
- **A suspicion that was wrong:** `listIncompleteGroups` returned no group above that limit, which was thought to make every row certain. A listing by the instance has no limit, and the other caller stopped at an empty list. `TestNoRowIsCertainBecauseTooManySeriesAreIncomplete` shows that. The limit is an error now, so no caller can misread it.
