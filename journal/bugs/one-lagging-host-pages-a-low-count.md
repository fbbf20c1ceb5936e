# One lagging host of 50 started an aggregate

- **Found by:** a model's review of the stated limits, and its independent test.
- **How it showed:** With no fault, `count(x) < 50` paged when one of 50 hosts paused for 45 s. So did an error ratio that lost its busiest host, and an average whose `for` completed on that host's last sample. A scenario asserted the page of the ratio.
- **Cause:** Up to 2% of a group's series [held no start](limits-of-waiting.md#two-choices), so that the slowest host of a large fleet would not delay every aggregate.
- **First fix:** A `sum` or `count` under an upper bound waited for every series, unless the number of overdue series could not lift a count to its bound. That left all other expressions, counted a dead zone as overdue, and was lost in a failover. It is deleted.
- **Fix:** The start of a low total, or of a condition with bounds, waits for every overdue series in the steps of its `for`, until the usual timeout. Pending steps are still confirmed at once. The start is released early if those series cannot disprove it: the rule is rewritten so that each instance with a gap has its least favorable samples, and a row of that query is certain. The firing starts once its certain steps alone complete the `for`. Readers of `ALERTS` wait for a held start, and the timers survive a failover.

| Expression | An instance with a gap counts as |
|---|---|
| `max(x) > t`, `min(x) < t`, `count(x) > n`, `sum(rate(x)) > t` | Absent |
| `count(x) < n` | Present |
| `sum` or `avg` of `up` or of a `bool` comparison | 0 or 1 |
| `quantile` | Infinite |
| Arithmetic, monotonic functions, subqueries, `and`, `or` and `unless` of those, and recorded names | The bound of each operand |
| `avg` or `sum` of a gauge, a ratio of rates, `histogram_quantile` | Unbounded. Only a low sum waits |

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
- **Cost:** A start within the reach of the overdue series is as late as the slowest of them. Finding that out takes up to four more queries, of at most 5 s together, in each batch without a new step. If they fail, only a low total waits. It was not measured at full size.
- **What remains:** A reader with `unless ALERTS` does not wait for up to 2% of the inputs of an inactive aggregate, so it can page before their samples reveal that firing. Waiting would delay each of its pages by the slowest host, also where that cannot start the aggregate, and telling the two apart takes the second query at every step. `known.txt` has the expected failure.

## The wait without bounds was undone

The fix first made the last row of the table wait too, since any series can disprove it and A2 demands that. A model's independent test found it worse than the bug:

| Trigger | Effect | Now |
|---|---|---|
| One host of 101 lags by 200 s | Every average and ratio paged that late, and so did each form that the rewrite lacked: `max(x) * 100`, `round`, `scalar`, `unless`, subqueries | The rewrite has those forms. A condition without bounds does not wait |
| One dead host of 200 | It held an average for 81 s, while the alerts that it inhibits went at once. Alertmanager paged 100 hosts | The same |
| One of 1,000 hosts a minute returns after a pause, without a backlog | Each return closed a gap, which restarted its 90 s. No page came in 345 s | For a start, a hole stays timed out if the gap that it has closed was. Continuing a running timeout too paged a low sum whose host returned after 75 s, and sent its backlog after 110 s |
| The hosts have another label than `instance` | One slow host excluded all | With a single incomplete instance, the other labels of its series are tried |
| The loaded host loses a scrape a minute, or is late itself | A later gap excluded it at all steps | The steps through the held one are evaluated apart |
| A slow host joins a recorded filter, or a count is by `__name__` | The bound missed its row, so a low count paged falsely | The rows that the recording rule can give count. A group by name has no bounds |
| `(count(up == 1) or vector(0)) < 50`, with all other hosts down | Only the rows of the count could be certain, so the page waited | Such an `or` had no bounds, until [it got better ones](low-total-behind-or-pages-falsely.md) |
| A host is silent past the timeout, and then stays 2 minutes late | The disproved low sum never ended: a start within the notified firing was exempt, so it slid forward | Open, with an expected failure. Demanding that a moved start be certain was undone: it resolved a firing that the other hosts had since made true, until the slow one had caught up with that. Evaluating the last complete step without the slow host does not tell those two histories apart either: it is true in both |

So an average, a high sum of gauges, a ratio of rates and `histogram_quantile` can still start falsely while up to 2% of their series lag, though [no longer by their last samples](last-sample-of-a-lagging-host-starts-an-average.md). `known.txt` has the expected failure.
No rule can fix that and page in time: the history in which the slow host's backlog disproves the start equals the one in which it does not, until that backlog arrives.

## A second attempt at the disproved low total

A moved start that is uncertain was held while it lay within 90 s of the notified one, and omitted after that. It needs no saved state, and passed all scenarios. These histories have 100 hosts, of which one is silent from step 6, so a low `count` and a low `sum` page:

| Then | Without the attempt | With it |
|---|---|---|
| The host stays 8 steps behind | Neither ends | Both end at step 20 |
| The same, and another host ends at step 10 | Both keep firing | The same |
| The same, but that host ends at step 16 | Both keep firing | The true `sum` resolves at step 20, and pages again at 24 |
| At step 25 it delivers its samples through step 14, and is dead | Both keep firing | Both true alerts resolve at step 25, and page again at 31 |

It was not kept: it resolves the alert of a dead host for 90 s, and a sender that replays its log before it dies is more common than one that never catches up. At step 25, that history equals one in which the host only stays behind. The last scenario of `fleets.txt` has it.
