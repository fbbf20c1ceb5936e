# One producer with late series stopped the watermark after any short fault

- **Found by:** a model's independent test. One gateway has 30 series with a sample a minute, each with its own delay of up to 5 minutes. After 11 minutes, one node of three is down for 5 s.
- **How it showed:** the watermark stood for over 5 minutes, and every tenant's instant queries got 503. No sender had anything queued.
- **Cause:** such a producer always has gaps, and always writes into them. Each of those writes extended the timeouts of all gaps, so the oldest stayed open at the end of the lateness window. The fault made them a backlog, which the same writes then kept alive.
- **Fix:** `internal/watermark/delay.go`. The tracker learns how far behind its newest sample a producer's writes usually are, from samples that were taken after its last pause or long outage. A write within that delay extends only the gaps within it. One beyond it shows a backlog, and extends all, as before. The same applies to the two other extensions that took such a producer's irregular newest samples for a silence or a catch-up.
- **The opposite mistake:** if the series with short delays left no gap, nothing protected those with long ones, and an outage refused them. After an outage of over 30 s, the hold now starts the usual delay earlier.

## Measured

Simulation: the highest age of the watermark in seconds, as the median and the maximum of 50 seeds, with constant delays / with random delays.

| Delays up to | Short faults | Before | After |
|---|---|---|---|
| 300 s | 1 | 256, 766 / 298, 749 | 25, 25 / 25, 25 |
| 300 s | 20 in 10 minutes | 890, 1,347 / 926, 1,321 | 25, 29 / 25, 29 |
| 400 s | 20 | 894, 1,347 / 994, 1,332 | 25, 27 / 25, 53 |
| 540 s | 1 | 151, 767 / 562, 767 | 44, 116 / 117, 194 |
| 540 s | 20 | 745, 1,347 / 1,189, 1,346 | 81, 146 / 156, 500 |

In 1,000 histories of such a gateway with the random faults of `TestNoFaultCountsAgainstASender`, every delivery order and delays of up to 1, 5 or 8 minutes, 110 had a refused sample before and 72 after. With the first form of the fix there were 73, of which seven were new. In the two that were traced, the gateway catches up at 1.05 times the clock's rate, and the variation of its hold hides that gain for 10 minutes. The watermark was still old at the end of 82 before, and of 7 after.

The earlier simulations with `-seeds 1000` refuse nothing, before and after. Seed 18 of `TestShortFaultsDoNotHoldTheWatermarkForProducersThatHaveLeft` reaches 166 s in both.

## Failed attempts

- **Learning only from writes into short gaps.** The interval of such a producer is a random 0 to 30 s, so "short" meant nothing. The median at 300 s stayed at 322 s.
- **Measuring the delay against the clock.** A slow catch-up in order then raised the usual delay to 11 minutes.
- **Learning from the writes between an outage and the next barrier.** They look undisturbed, and four backlogs in random order were refused.
- **Learning only while there is no fault.** With 20 faults from the gateway's first minute on, the watermark then became 512 s old, 3 minutes after the last. Learning during faults first refused 2 more of 1,000 senders after a pause, whose backoff of 30 s hid in a lengthened period. After a fault, a pause is therefore 20 s, or the interval plus 6 s. Not learning while any older backlog arrives fixed neither, and refused 5 more gateways.
- **The earlier hold after any pause of 30 s.** The late scrapes of a producer that has left then aged the watermark to 99 s.

## Left

- Delays of over about 8 minutes still age the watermark, since the timeout of a gap takes them past the lateness window.
- A gateway with few series, under 20 faults in 10 minutes. Its ordinary pauses equal a sender's backoff after each. With 10, 5 and 3 series, the watermark is over 30 s old in 6, 17 and 17 of 40 seeds, and up to 774 s; before, in 32, 23 and 21.
- The 72 histories. [A later change](../late-series.md) accepts them all, and replaces the hold after a long outage.

**Tests:** `TestShortFaultsDoNotHoldTheWatermarkForSeriesWithMixedDelays`, `TestBacklogOfSeriesWithMixedDelaysIsAcceptedInAnyOrder`, `TestWatermarkIsCurrentSoonAfterTwentyShortFaults`, `TestCheckpointKeepsUsualDelaysFromVersion6`; `TestMostDelayedSeriesIsAcceptedAfterALongOutage` for the opposite mistake.

**Cost:** 40 bytes for each producer, and a section of the partition manifest from cluster version 6. Before that version, a restarted replica has to learn the delay again, which takes as long as that delay.
