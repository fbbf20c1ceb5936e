# Producers with few writes lost samples that a fault had delayed

- **Found by:** a model's simulation, `TestSurvey`: 197 of 40,000 histories had a refused sample.

| How it showed | Cause | Fix | Refused histories |
|---|---|---|---|
| A producer whose delay and interval add up to over 10 minutes had no hold after any fault | Each scrape left the window before the next arrived, so the tracker expired the producer and never learned its interval | A new producer stays for 5 minutes after its last scrape | 119 to 66 |
| A gateway with a few series and intervals of minutes lost the oldest samples of an outage | Its pauses interrupt the measurement of its usual delay, so its hold started at its newest series | After an outage of over 30 s, the hold starts the usual age of its writes earlier | 5 fewer |

## What failed

Each ran on 8,000 or 10,000 histories with slow senders.

- **A hold for the whole run of faults while writes of an unusual age arrive out of order.** It saved 4 of 72, and late scrapes then kept the watermark old: 10 tests failed.
- **A write beyond the usual delay counts for a whole interval instead of 30 s.** It saved 1, and not the history of `TestSlowBacklogOfALateSeriesWithALongIntervalIsRefused`.
- **Hidden gaps for irregular producers without a usual delay.** It saved none.
- **The hold for the usual age also for producers with a usual delay.** It saved 3 more, and `TestManyLateScrapesProlongARecovery` took 388 s instead of under 255.

## Left

140 histories, of which 65 have a producer that is 500 to 585 s behind, and 33 a gateway with intervals of 2 to 5 minutes. Most of those that were traced have a queue that sends out of order at 1.05 times the clock's rate, so one series fills the gaps of another. `TestUnorderedBacklogOfASmallGatewayIsRefused` has one.

- **Cost:** the producers of the first row now hold the watermark after faults, like others near the end of the window. Of 4,000 such histories, it becomes over 30 s old in 3,318 instead of 3,039.
- **Tests:** `TestIntervalOfAProducerNearTheEndOfTheWindowIsLearned`, `TestOldestSamplesOfASparseGatewayAreAcceptedAfterALongOutage`.
