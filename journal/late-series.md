# The hold of late series

## Problem

A producer whose series have different delays lost its most delayed samples after faults: 72 of 1,000 simulated gateways, and 157 of 1,000 producers with two constantly late series. Its gaps were taken for what it owes, but a late series fills the gap of a current one and leaves none itself. A second hold covered only outages of over 30 s, for 95 s, and began too late if one partition was down.

## Can facts replace the timeouts?

Each was tried on paper against the existing tests, which fix both sides: a backlog at a tenth of the clock's rate is awaited, and a trickle of 30% late scrapes is not.

| Replacement | Verdict |
|---|---|
| A wider window for delayed samples, with a current watermark | [Undone before](bugs/minority-holds-watermark.md): it breaks P3 |
| A write that is x later than usual proves a queue for the last x | Exact for regular producers. But late scrapes exceed any delay that 2 minutes of history have shown, and a growing backlog shows only its newest seconds |
| A deficit of samples against the usual rate | A sender at 1.05 times the clock's rate needs a rate that is exact to 2%, which churn prevents. It now serves only to [tell a backoff from a scrape interval](bugs/exporter-timestamps-hold-the-watermark.md#faults-as-frequent-as-its-scrapes) |
| One deadline for each hold, extended only by a gain or a refusal | A sender in backoff after a killed node gets no refusal that panedb sees, and a backlog that comes newest first gains nothing until its end |

So the timeouts of gaps stay. Only the hold for late series was replaced.

## The mechanism

A producer is **mixed** if other series than those of its newest scrape are late, and either most of its timestamps are, or their delay is constant. Nothing is then inferred from its gaps. Each scrape of a backlog counts as missing for 95 s of idle time, ordinary late writes extend nothing, and the hold starts the usual delay before the oldest such scrape. It is reported at all times, so it also limits the watermark while that partition is down. Without a long fault it leaves a fifth of the lateness window, and it falls behind the clock only after a long fault, a pause, a write beyond the usual delay, or a rise of the lag. A producer that writes only at its scrapes owes nothing before one that is on schedule.

Deleted: `trackLongOutage`, `delayedFrom`, and the three cases of the old hold.

Four other causes showed in the traces:

- The usual delay decayed during a slow catch-up, when no write could confirm it.
- It was never learned if the late series made the producer's ordinary pause look like an interruption.
- The coordinator gave up all holds if the lowest had not gained for 10 minutes, and the variation of that hold hid a gain. It now does so only for slow producers, which the partitions report, and for holds that are ahead of the clock. Without the former, a majority that keeps falling behind was followed for good (`TestMajorityThatKeepsFallingBehindTimesOut`).
- The lag of a mixed producer varies by a minute. That hid its gain, and looked like a catch-up that never ended. It now has about 6 times its usual delay to gain, at most an hour, so one that never does holds the watermark for that long after a long outage.

## Measured

Simulation, 4df59eb5 against this change. Each cell has the refused histories of 1,000, before and after. A history has one sender, with a random order of delivery, rate and backoff.

| Producer | 1 to 3 random faults | 5 to 20 short faults |
|---|---|---|
| Gateway: 30 series, up to 1, 5 or 8 minutes late | 72, 0 | 20, 1 |
| The same with 3 to 10 series | 53, 4 | 2, 0 |
| Gateway whose series are all 2 to 8 minutes late | 16, 1 | 7, 1 |
| Two of four series constantly late | 157, 4 | 13, 0 |
| One of four series late, with intervals of up to 2 minutes | 135, 16 | 5, 1 |
| Exporter with its own timestamps | 2, 0 | 0, 0 |
| Two queues in order | 4, 4 | 0, 0 |
| Regular | 0, 0 | 0, 0 |

With faults that follow each backoff, regular producers went from 31 to 2, and exporters from 31 to 10. Senders after a pause went from 3 to 1, and two queues under faults that are far apart from 9 to 3. That is 560 before and 48 after, of which 11 are new. In one of those that was traced, the late series had shown only once before the outage. The package's tests with `-seeds 1000` refuse nothing, and seed 18 of the producers that have left is as old as before.

The cost is in the next table: of 500 histories of a fast sender under 30 short faults, those in which the watermark became over 30 s old, and over 5 minutes. In half of them the producer also misses scrapes.

| Producer | Over 30 s | Over 5 minutes |
|---|---|---|
| Gateway | 186, 226 | 15, 18 |
| With 3 to 10 series | 230, 178 | 153, 31 |
| All series late | 338, 267 | 202, 66 |
| Two of four series late | 36, 15 | 36, 0 |
| One of four series late | 58, 107 | 31, 17 |
| Exporter | 197, 30 | 122, 1 |
| Regular, up to 9 minutes behind | 103, 103 | 24, 24 |

Five minutes after the last backlog of random faults, the watermark was still old for 134 gateways before, and is for 2. A producer takes 32 more bytes, and about 20 in a checkpoint, from cluster version 7 on. Before that version, a restarted replica takes every producer with a usual delay for mixed.

## What failed

- **Every producer with a usual delay is mixed.** Scrapes that are late now and then reach the end of the window, and a producer that had left stopped the watermark for over 5 minutes in 153 of 200 histories.
- **The series alone decides.** That passed every test, but only because the simulated senders name one series. With that condition removed, a slower queue of Prometheus counted as mixed, and lost its samples. Hence the counts, and the exception for a write that completes the oldest gap. Late scrapes that name other series still count as mixed at times: with all of them doing so, the recovery of `TestManyLateScrapesProlongARecovery` took 280 s instead of under 255.
- **A wide tolerance for the whole catch-up of a mixed producer.** Its usual lag crept up with each fault, which shortened its hold.
- **Keeping each scrape open until the usual delay has passed it,** instead of moving the hold. 14 of 400 producers with one late series lost samples instead of 3, and 66 of 400 gateways kept an old watermark instead of 3.
- **Not saving whether it is mixed.** The first round after a restart then had no hold, and 29 of 400 gateways lost samples. I first blamed an unrelated condition.

## Regressions of the first version

Commit 3030c1a6 was never released. None of the 20,000 histories had shown these.

| Found by | How it showed | Cause | Test |
|---|---|---|---|
| A model's independent test, in simulation and on real nodes | One restart beside a target with an interval of 5 minutes and late series stopped the watermark for minutes. In simulation it stayed up to 210 s old for good | The hold counted from the newest scrape, and fell behind the clock before each next one, so the cluster's catch-up never ended | `TestShortFaultDoesNotHoldTheWatermarkForLateSeriesWithALongInterval` |
| The runs on real nodes below | The watermark reached 98 to 147 s. In simulation, the median was 131 s instead of 25 | A gateway that began during faults became mixed while its open gaps included the usual delay, which then counted twice | `TestGatewayThatBeginsDuringShortFaultsDoesNotHoldTheWatermark` |
| 1,000 seeds, after that fix | A regular producer lost a backlog in random order | Its queued samples looked like late series, so its gaps were closed | `TestBacklogInRandomOrderDoesNotMakeAProducerMixed` |

## Real nodes

Three nodes, with 20 kills of one node in 10 minutes. From the first on there are late scrapes, a gateway with delays of up to 5 minutes, and a producer that is 7 minutes behind. Three runs each, on a shared machine.

| Build | Refused | Highest age, s | Age from 3 minutes after the last fault, s |
|---|---|---|---|
| 4df59eb5 | 0 | 76, 76, 277 | 14, 20, 19 |
| 3030c1a6 | 0 | 147, 117, 105 | 23, 24, 20 |

## Left

One short fault could age the watermark by up to 194 s beside a sparse gateway. [That was fixed later](bugs/irregular-producer-holds-the-watermark-for-good.md), with a deadline for every hold.

A backlog at 1.05 times the clock's rate, of a producer with an interval of a minute or more, can go for 95 s without a write that exceeds the usual delay: `TestSlowBacklogOfALateSeriesWithALongIntervalIsRefused`. A delay within 30 s of the lateness window has only the hold of its gaps.

**Tests:** `internal/watermark/mixed_test.go`, `TestCheckpointKeepsCadencesFromVersion7`.
