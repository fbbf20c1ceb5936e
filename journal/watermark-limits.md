# Limits of the watermark

Three rules bind it. In a healthy cluster it is at most 30 s old, however many producers stall. A sample over a lateness window behind it is refused. A backlog that panedb has delayed is accepted. Each limit has two histories that are equal up to the moment at which the watermark must be chosen. The tests are in `internal/watermark/limits_test.go`, unless another file is named.

## A sample is refused

In each row the contract demands a current watermark in the second history, and that refuses the sample of the first.

| First history | Second history | Test |
|---|---|---|
| A sender's only URL is a node that is down for 12 minutes | Its host died with that node. The other nodes serve, and alerts must not wait (A4) | `TestSenderThatOutlastsItsTimeToReturnIsRefused` |
| A sender is cut off for 575 s, and one queue retries a minute after the others | That queue's series have ended. panedb had no fault | `TestQueueThatRetriesOutsideTheWindowIsRefused` |
| A series began during an outage, and none of it arrives within the time to return | It does not exist | `TestUnseenSeriesHasOnlyTheTimeToReturn` |
| A second sender of history starts, or continues, after the others are current | It does not exist, or its producers have ended | `TestSecondSenderOfHistoryMustStartInTime` |
| A producer is 9 minutes behind. It retries a scrape that is 53 s earlier than its schedule only 90 s after a fault of 2 s | It keeps its schedule | `TestEarlyScrapeOfADelayedProducerIsRefusedAfterABackoffThatFarExceedsTheFault` |

The last producer was not current, so it is not owed the time to return. Giving it that anyway would age the watermark after every fault of seconds. It [has five times the length of the fault](bugs/early-scrape-of-a-delayed-producer.md).

A producer that began during an outage is followed if its backlog comes oldest or newest first. In other orders the size of its scrapes is unknown, so its missing series are those of the third row.

## The watermark is old

In each row the first history has a delayed sample that a current watermark would refuse, so the second waits too.

| First history | Second history | Test |
|---|---|---|
| A request gets 503 for 12 minutes, and is then accepted | It is never accepted | `TestBlockedRequestHoldsTheWatermarkOnlyWhileItIsProtected` in `refusal_test.go` |
| In a crash loop, every retry of a sender meets an outage | All senders have delivered | `TestCrashLoopHoldsTheWatermarkForAnUnknownSender` |
| A delayed producer is silent, or has a gap, after a fault, because its sender is in backoff | It has stopped, or missed those scrapes | `TestRepeatedFaultsHoldTheWatermarkForADelayedProducerThatStopped`; `TestShortFaultsDoNotHoldTheWatermarkForSendersThatHaveDelivered` in `contract_test.go` |
| The rest of a backlog arrives in random order | A third of all scrapes are late | `TestManyLateScrapesProlongARecovery` |
| A sender of history pauses | Its producers have ended without stale markers | `TestProducersThatEndedWithinHistoryYieldToACurrentMajority` in `target_test.go` |

The proofs show that some wait is needed, and that any bound on it loses a sample in some history. The bounds themselves are choices, and the first two [are bugs](#bugs-that-these-proofs-do-not-cover) in part: 20 minutes for a minority whose node takes no write and has a failure, 9 minutes for repeated faults, and 700 s for a minority to [start gaining](catch-ups.md). Without them, one bad request or dead host would stop all alerts for good. A request that only an overload refuses, or a serving node, [has no bound](bugs/long-refusal-loses-a-minority.md); one that [fails by itself](bugs/own-failure-holds-the-watermark.md) holds nothing.

## Bugs that these proofs do not cover

A model's independent review found that five documented limits go beyond their proofs. [One is fixed](bugs/overload-of-a-whole-node-loses-its-senders.md), except beside timeouts. The others are open bugs, and their tests are expected failures in `known_test.go`.

| Bug | Why no proof covers it | Attempt or plan | Test |
|---|---|---|---|
| A sender whose retries meet short outages for over 9 minutes loses samples | Nothing demands a current watermark while outages of the whole cluster recur | [Two attempts failed](bugs/retries-meet-short-outages.md) | `TestSenderWhoseRetriesMeetShortOutagesForOverNineMinutesIsRefused` |
| A series that began in an outage is refused while its producer still catches up | The third refusal above holds only once every known backlog is complete | [One attempt failed](bugs/unseen-series-is-refused-during-a-catch-up.md) | `TestUnseenSeriesIsRefusedWhileItsProducerCatchesUp` |
| One refused request stops all alerts | The proof covers the watermark, and not the alerts | Not tried: evaluate rules with current inputs beyond a held watermark | `TestOverloadOfOneSenderStopsTheWatermarkOfCurrentProducers` shows the watermark |
| Advances of over 10 s make the watermark over 30 s old | There is no backlog, and no proof | Not tried: faster advances | None for the age |

## Clocks

- **Most clocks are an hour fast at a restart, and no sender writes.** A real downtime of an hour gives the same inputs, and then the watermark must reach the clock. It cannot go back (P2). `TestFastClockAtARestartEqualsADowntime`.
- **Two nodes run, and one clock is 4 minutes slow.** The other being 4 minutes fast, with senders that share its time, gives the same inputs. Following the later clock would put the watermark in the future, which cannot be undone; the earlier one costs only freshness. `TestSlowClockAmongTwoNodesDelaysTheWatermark` in `internal/coordinator/simulation`.

A model that did not write this proof checked it.
