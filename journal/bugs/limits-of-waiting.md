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
| A producer is over 5 minutes late, and `ALERTS` is queried at the present | Its undelivered samples keep the condition, or end it. Any row, and its absence, is wrong in one of them | No row, and a warning. `/api/v1/alerts` has the last confirmed state | "ALERTS says so for a silent producer, also after a failover" |
| An annotation of a start calls `query` on a partition that is unavailable | That partition holds one value or another. A4 demands the page at once | The error as the text, as in Prometheus, until the next resend | `TestCachedAnnotationDoesNotHideOtherErrors` |

A model that did not write these proofs checked them. The third had also claimed the second sample of a series, which the first predicts.

The tolerance of 2% is a choice, not such a limit. A fleet of 60,000 hosts always has overdue series, so without it every aggregate
would be as late as its slowest host, by up to 10 minutes. `query_offset` covers a known lag.
