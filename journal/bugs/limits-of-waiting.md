# What waiting cannot fix

- **Found by:** a model's independent test, known-rules/02, 20, 29, 34 and 35, and steps/07.

A notification cannot be withdrawn. So where two histories look the same until a deadline and need different notifications by then, one of them is wrong.
The deadlines are those of the promises: silent inputs hold a start for at most 90 s (A2), and an alert with current inputs does not wait (A4).
In each case the state is corrected once the samples arrive, and a missed firing is then notified.

| Case | The two histories | Chosen | Scenario in `internal/rules/alerting/testdata` |
|---|---|---|---|
| A sender is silent for over 90 s, such as one bound to a dead node | It returns with a backlog, or it has died, perhaps with that node. The second needs `absent()`, a low sum or its last high sample to page at 90 s; the first needs no page | The page. Waiting while a node is unreachable would delay the pages of a failed zone by 10 minutes | "a fault that silences a producer for over 90 s looks like its end", "a backlog after the timeout ends the alert that it disproves" |
| A series ends without a stale marker | It has ended, or it is 10 minutes late. A2 forbids resolving the second's alert, and any shorter timeout resolves it at a longer lag | The late end, with its true time | "silent inputs hold a start for 90 s, and an end for the lateness window" |
| A delayed write holds the first sample of a series | While one node is lost, every known input is current, and such a write exists or does not. A4 demands the second's page at once, and the first's aggregate may differ | The page. Only an outage of over 30 s makes all alerts wait | "a revealed firing precedes the present one" |
| A series has a stale marker, and [nothing saved shows a delay](returning-series-is-not-awaited.md) | It has ended, or its queue has stalled just after the marker and holds its return. All known inputs are current, so A4 demands the first's end at once | The end | "a series that was silent before a stale marker does not hold the ended one" |
| An aggregate has one overdue series whose gap began during a fault | Its request has met the failed node and is in a backoff, or it is one of the fleet's ordinary late scrapes. No node sees a refused connection. Without the fault the first would have counted, so A1 demands the wait | The wait, for up to 90 s. A large fleet always has such a series, so its fleet-wide aggregates page that late in every kill or rolling restart | "the tolerance does not apply while a node is unreachable" |
| A producer is over 5 minutes late, and `ALERTS` is queried at the present | Its undelivered samples keep the condition, or end it. Any row, and its absence, is wrong in one of them | No row, and a warning. `/api/v1/alerts` has the last confirmed state | "ALERTS says so for a silent producer, also after a failover" |
| An annotation of a start calls `query` on a partition that is unavailable | That partition holds one value or another. A4 demands the page at once | The error as the text, as in Prometheus, until the next resend | `TestCachedAnnotationDoesNotHideOtherErrors` |

A model that did not write these proofs checked all but the one about aggregates during a fault. The third had also claimed the second sample of a series, which the first predicts.

## Two choices

**A `for` on silent inputs.** A condition has held for 30 s of `for: 1m`, and all its inputs fall silent. If they never return, the lookback repeats the last samples, and the saved samples
give a firing. If they return after 150 s and the condition had ended, they give none. The histories are equal at 90 s, so a page by then is false in the second, and none is late in the first.
panedb used to page after the lateness window, so that a cut of one site would not page for every alert that was pending there. That broke A2, and it [now pages at 90 s](for-of-a-dead-host-waits.md).
The scenarios are "last samples start an alert, and complete a for after 90 s of silence" and "a pending alert of an ended producer fires with its true time".

**The tolerance of 2%** is no such limit. A fleet of 60,000 hosts always has overdue series, so without it every aggregate would page as late as its slowest host, by up to 10 minutes.
`query_offset` covers a known lag. It used to apply to ends too, where it broke A2 outright: `max(load) > 1` over 100 hosts resolved when the one loaded host lagged. An end now waits for every
overdue series. In a large aggregate that makes it up to 90 s late for a missing scrape, and a lateness window for a dead host. The scenario is "one lagging series of a large group resolves no alert".
The start of a low sum, or of a condition with bounds, [now waits too](one-lagging-host-pages-a-low-count.md), unless the overdue series cannot disprove it. That also ends the wait of the table's fifth row for such a start.
