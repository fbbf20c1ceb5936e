# What waiting cannot fix (open)

- **Found by:** a model's independent test, known-rules/02, known-rules/20, known-rules/29 and steps/07; KB9, KB11, KB12 and KB20.

A notification cannot be withdrawn, and a saved sample cannot change. So where two histories look the same until a deadline and need different outputs by then, one of them is wrong.

| Case | The two histories | Chosen |
|---|---|---|
| known-rules/02: the alert of a producer that ends without stale markers stays for 10 minutes | A producer that has ended, and one that is 10 minutes late. A2 forbids resolving the second's alert. Any shorter timeout resolves it at a longer lag | The late end, with its true time |
| known-rules/29: an instant query of `ALERTS` lacks the alert of a producer that is over 5 minutes late | Its undelivered samples keep the condition, or end it. A sample of `ALERTS` at the present step is wrong for good in one of them (known-rules/28) | No sample yet. `/api/v1/alerts` has the alert. Computing such points at query time from the alert state was not tried |
| KB9, known-rules/34: an aggregate lacks a minority that lags with no fault of panedb, if it is under a tenth or over 90 s late | The minority's samples change the outcome, or do not. Waiting for all makes every fleet rule as late as the slowest of 60,000 hosts, up to 10 minutes | The step runs. `query_offset` covers a known lag |
| KB11, known-rules/35: an aggregate lacks a sender that a fault silences for over 90 s of serving time, such as one bound to a dead node | That sender, and one that has ended. A2 requires `absent()` to fire after 90 s | A2. Its own alerts are replayed |
| steps/07: the last samples of a producer that a fault silences for over 90 s start a false alert | A sender bound to a dead node, and a host that has lost power together with that node. Deferring such starts only while a node is unreachable would delay the pages of a failed zone by 10 minutes, where release f86673b takes 2 | The start |
| known-rules/20: steps wait up to 90 s after a 503, although every known producer has caught up | The refused client has given up, or is in its backoff with a new series or producer. A request refused for memory is not decoded, a retry can reach another node, and a successful one says nothing of the queue behind it. Ending the wait with the known producers was [the earlier bug](steps-run-before-retries.md) | The timeout, shortened after a brief fault |
| KB12: Alertmanager resolves alerts after an hour of outage | Nothing runs to renew them. Validity is fixed when an alert is sent, so it bounds both the outage that is covered and the delay of a dead man's switch | An hour |
| KB20: aggregates are late after a fault | An ordinary late scrape, and a delayed one | Waiting, within the bounds in docs/rules.md. [Measured](../rule-completeness.md#retries-after-a-fault) |

- **Test:** `test/known/scripts/known-rules`: 02, 29, 34 for KB9, and 35 for KB11; `test/known/scripts/steps`: 07.
