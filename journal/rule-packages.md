# The packages of the rules

## Problem

`internal/rules` had 13,600 lines besides its tests. Its `Service` had 52 fields and 132 methods, so nothing showed whether a change to alerts could reach recorded points. Both were about to be redesigned.

## Options

| Option | Result |
|---|---|
| Move the files, and keep all tests in the root | Rejected. The 311 tests read the evaluator's and the recorder's fields, which would all be exported |
| Rewrite each part in a new package | Rejected. No test would then show that behavior is the same |
| Split `Service` inside the package, then move declarations with a throwaway program on `go/types` (chosen) | The program exported only the names that cross a boundary, listed the references that point the wrong way, and placed each test by the internals that it reaches |

## What the references showed

- Alerts need three calls from recording: the prefetch of checks, the evaluation of a sequential rule, and the health of recording rules. They are the interface `alerting.RecordingRules`, so neither package imports the other.
- Deletion read the alert evaluator's list of lagging producers. That became a package of its own, so that either user can drop it first. A deletion no longer uses the lag that the node's alert rules tolerate, which can only make it list producers more often.
- Only six tests reached the internals of two packages. They were split, or now read `ALERTS` in place of notifications.
- `rulestest` imports neither service, because a package's internal tests cannot import what imports that package. Each has a short `node_test.go` that connects the two.

A wrong guess: that the notifier could be moved in the same way. Its lanes read and changed the evaluator's alerts under the evaluator's mutex, so it was [rewritten](notifier.md).

The tests took 85 s in one package. The two largest packages then took 61 s and 38 s, side by side, in one run on four shared cores.
