# Correcting `ALERTS`

## The problem

A sample that nothing predicted, or that is later than the timeout, can change a step whose `ALERTS` are written. Saved samples are immutable, so the
right value went 1 ms later. A query or a rule at exactly the step still saw the wrong one, a range counted both, and a second correction was refused.

## Options

| Option | Outcome |
|---|---|
| Delete the sample, and write it again | Rejected on paper. The two commands can fall into different epochs, a delayed deletion of a former evaluator removes the right value, and each one invalidates cached results |
| A write that replaces a sample | Rejected on paper. It is exact, but the head, the late samples, blocks and compaction would all need a precedence, for two metrics |
| Corrections as series of their own | Rejected on paper. Deletions, label queries and the lists of changes would each have to know them |
| Serve the lateness window from the evaluators | Rejected [before](recomputed-alerts.md#alerts): an answer would not be a function of one epoch |
| **Keep the next millisecond, and fold such runs when reading** | Chosen. No format changes, and it also applies the corrections that release 67b4063 wrote |

Only the steps that can read a marked correction gather raw samples. The others stay ordinary queries, at the price of one read of the markers.

## The writer compares with what is stored

The number of earlier corrections of a step is in no saved state. A delay that follows from the watermark would collide within a pane, and exceed an interval with a window of a day.
So the writer reads the marked steps at a new epoch, and appends only where the last value differs. A repeated write converges. The marker is saved an epoch before the corrections;
otherwise a reader could notice the change, and still evaluate it without the fold.

Wrong guesses:

- **An alert without a state has no samples.** One that a correction removed is forgotten, and came back as a new alert, whose plain sample the earlier correction then hid. Every point through the last corrected step is now compared, and after a failover every point of an old step.
- **One alert has its series to itself.** Two rows that differ only in their own `alertstate` share one. The crash test found a stale marker in place of the value.

The random histories now demand all of Prometheus's `ALERTS`, with samples up to 9.5 minutes late. They used to skip the reader, and every step with a warning.
They also showed, in 2 of 40 seeds, a notified firing whose start one correction moved earlier and whose end the next did. It then lies just before its page, and is not paged again.

## Limits

- The correction of the step at the watermark is visible at the next pane, since no epoch shows a timestamp after its watermark. The answer says so.
  The writer used to wait for that pane, with the outputs of all rules behind it. It now sets those points aside, and only the readers of the corrected alerts wait.
  Their outputs stay in the saved state until then, so no format changed.

## Selectors without a metric name

At first `{job="a"}` got the raw samples. On three nodes, after one host's backlog of 140 s, it had 5 wrong firing points beside 432 right ones. Every selector that can match `ALERTS` now
gets the fold, and the same run has none. The lexer finds such selectors, so other queries are still not parsed again. The price, not measured: they read the markers, gather raw samples
at corrected steps, and use no digests of recorded names.
