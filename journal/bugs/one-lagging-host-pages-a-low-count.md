# One lagging host of 50 started an aggregate

- **Found by:** a model's review of the stated limits, and its independent test.
- **How it showed:** With no fault, `count(x) < 50` paged when one of 50 hosts paused for 45 s. So did an error ratio that lost its busiest host, and an average whose `for` completed on that host's last sample. A scenario asserted the page of the ratio.
- **Cause:** Up to 2% of a group's series [held no start](limits-of-waiting.md#two-choices), so that the slowest host of a large fleet would not delay every aggregate.
- **First fix:** A `sum` or `count` under an upper bound waited for every series, unless the number of overdue series could not lift a count to its bound. That left all other expressions, counted a dead zone as overdue, and was lost in a failover. It is deleted.
- **Fix:** Every start waits for every overdue series in the steps of its `for`, until the usual timeout. Pending steps are still confirmed at once. The start is released early if those series cannot disprove it: the rule is rewritten so that each instance with a gap has its least favorable samples, and a row of that query is certain. The firing starts once its certain steps alone complete the `for`. Readers of `ALERTS` wait for a held start, and the timers survive a failover.

| Expression | An instance with a gap counts as |
|---|---|
| `max(x) > t`, `min(x) < t`, `count(x) > n`, `sum(rate(x)) > t` | Absent |
| `count(x) < n` | Present |
| `sum` or `avg` of `up` or of a `bool` comparison | 0 or 1 |
| `quantile` | Infinite |
| Arithmetic, `and` and `or` of those, and recorded names | The bound of each operand |
| `avg` or `sum` of a gauge, a ratio of rates, `histogram_quantile` | Unbounded, so the start waits |

| Option | Why not |
|---|---|
| Page at once if the value exceeds the threshold by a margin | The lagging host can have most of the traffic, which is the usual false page of a ratio |
| Bound an overdue series by its recent values | A guess. A backlog is often what follows an incident on that host |
| No tolerance at all | The `ALERTS` of a firing aggregate, and every reader of an inactive one, would be as late as the slowest host |
| Hold each step that is not certain | A rising count is uncertain at its first step, which would delay the certain ones after it |

- **Three bugs of that fix, which random histories found before its release:**
  - A recomputation waited as a whole, and ignored all waits once its first step was about to settle. A failover recomputes the whole window, so it sent the uncertain starts. The first step whose status changes counts now, for every kind of wait, and an uncertain start is left out while the rest is applied.
  - A start within a notified firing was exempt. But late samples can split that firing, and the second part paged.
  - During a fault, a certain firing was confirmed only through its first step. A correction of that step ended it, and it started again.
- **Tests:** `internal/rules/alerting/testdata/fleets.txt`; `TestOneSlowHostOfALargeGroupAddsAndHidesNoFiring`; `TestNoSampleOfTheIncompleteInstancesRemovesACertainRow`, against Prometheus's engine.
- **Cost:** An aggregate of the last row pages as late as its slowest input: up to 90 s after a lost scrape, and by the lag of a host that is behind. A large fleet always has both, so its fleet-wide error ratio no longer pages within seconds. A matcher that leaves out the senders which are known to lag avoids the second. A held start of the other rows costs one more query, of at most 5 s, in each batch without a new step. Neither was measured at full size.
- **What remains:** A reader with `unless ALERTS` does not wait for up to 2% of the inputs of an inactive aggregate, so it can page before their samples reveal that firing. Waiting would delay each of its pages by the slowest host, also where that cannot start the aggregate, and telling the two apart takes the second query at every step. `known.txt` has the expected failure.
