# Senders that are behind

## Problem

Real senders lost samples in four ways:

1. After a 90 s pause, half of the fleet fell further behind, from 95 to 155 s in three minutes. The [throttle on late samples](late-samples.md) admitted them more slowly than they were produced.
2. vmagent's workers each hold one block in a backoff of up to 60 s, so its backlog arrives newest first. The hold followed a producer's newest sample.
3. After a 9-minute outage the watermark could reach the clock with every hold satisfied. That ended the catch-up, and holds apply only during one.
4. A leader whose followers had full disks counted as serving.

## Admission

Any limit in samples per second is below the rate of some share of the fleet. A limit per producer, as a multiple of its own rate, would let all gain, but it spreads a backlog over many epochs that each correct the same panes. The throttle was deleted, and corrections bound their own cost.

Three nodes and the generator on four cores of a shared machine, `panedb loadgen --workload moraine`, one run each. No query missed and no answer was wrong.

| Scenario | Hosts | Result |
|---|---|---|
| Half of the senders pause for 90 s | 4,000 | Current again after 11.7 s |
| 20 million late samples at once | 6,000 | Acknowledged after 8.2 s, corrected after 13.6 s. In the worst 10 s, the p99 of service panels was 641 ms and that of writes 383 ms |

The burst saturates those cores, which the throttle used to prevent. That is its price.

## What is missing

| Option | Verdict |
|---|---|
| Hold the watermark for a fixed time after an outage | Fails a backlog that takes longer to drain newest first |
| Hold until 90 s after a producer's last old write | Safe, but delays rules by 90 s after every hiccup |
| Compare the sample count of the whole span with the expected one | A producer that grew hides a missing block |
| Keep the scrapes after the first gap, each with its size | Chosen. Stale markers make the size test exact for Prometheus and vmagent |

Only the last was built. A series that starts during the outage leaves no gap, so a fixed hold of 100 s stays beside it. Its price: after an outage longer than the lateness window, the watermark returns to the clock no sooner than that.

Kubelets have gaps and uneven scrapes all the time. A gap therefore counts only in a span that was delayed, and its timeout follows the delay, as a sender's backoff does.

## Which clock

Timeouts on the monotonic clock are wrong after a restart: log replay makes a dead producer look just heard. Barriers now carry the cluster clock and how long the cluster has been serving. Each replica derives a serving time from them that stands still in outages, so the state follows from the log and fits in a checkpoint. A partition that commits no barrier for 15 s reports an outage whatever its leader believes, which covers the fourth case.

Restarting every timeout at each outage would let a flapping cluster wait forever for one dead host. A producer gets one extension per silence.

## Wrong guesses

- The interval was first protected from a backlog's gaps by a flag that a barrier sets. The property test found that writes can precede the first barrier after a restart. Now only scrapes that arrive at the clock's rate lengthen it.
- A kubelet's three scrape paths made its shortest gap its interval, so it lagged on most answers. The second longest of its last eight steps fixed that in tests. On a running node, kubelets still lagged for a minute after a history load, because steps that outran the clock were ignored.
- Those steps were advances from barrier to barrier, so two bursts of a delayed sender doubled its period, and the fault checker saw a rule step applied before its scrapes. A step now counts as its longest gap between timestamps, and a scrape that arrives out of order splits that gap.
- A gap first timed out from the last write to the scrape after it. That passed the newest-first test, but lost samples of a backlog that arrived in random order over 6 minutes. Writes into gaps now restart the timeouts of all, if they follow each other faster than the scrapes do.
- The fault checker saw the watermark stand for 100 s after an outage of one minute. I blamed gaps in the history that had just been loaded, fixed those, and it stood again. Printing the holding producer showed one that had ended within that history: heard seconds ago, with a newest sample 10 minutes old. During a history load, silence is now measured in event time. The first [watermark](watermark.md) work had taught the same lesson: log the holder first. One later run still stood for 99 s. A silent producer could regain its hold through log replay, which the log showed, or through one late scrape. With those closed, four runs were healthy 1.0 to 3.2 s after the outage.

## Real senders

`test/senders` runs three nodes with Prometheus, vmagent and Alertmanager, and kills every node. One run each:

| Outage | Commit da79500 | Now |
|---|---|---|
| 9 minutes | not run | Nothing lost; readable and evaluated 57 s after the restart |
| 12 minutes | vmagent's oldest 11 scrapes refused | Nothing lost; readable 102 s after the restart |

## Late scrapes after an outage

After outages of 11 to 20 minutes, the fault checker's watermark was current after 185 to 190 s, with a limit of 180 s. A seventh of its scrapes are minutes late.

Wrong guess: that one late scrape restarting the timeout of its gap was the whole cause. Commit 9af9d70 fixed that, and the simulation showed 101 s, but the checker still took 170 s. The simulated lateness had ended before the timeout did. With lateness of up to 12 minutes, the simulation showed the other cause: among 60 producers, two late scrapes of one nearly always arrive within half an interval, which counted as a flowing backlog.

No threshold separates the two, so each older scrape now gives every gap one more period. A backlog that arrives at the rate of the clock keeps its gaps open in any order; before, random order needed twice that rate. The price: a backlog that arrives newest first and slower than the clock eventually times out.

| Seconds until current after 20 minutes; ten simulated runs | 5% late | 15% late | 30% late |
|---|---|---|---|
| Before | 108 to 121 | 121 to 206 | 216 to 328 |
| 9af9d70 | 108 to 121 | 120 to 206 | 206 to 328 |
| One period per scrape | 111 to 126 | 140 to 151 | 186 to 236 |

The checker then took 177.5 s. Wrong guess: that missed scrapes had inflated the period. Replaying its record through the tracker named the holder: series without `instance` make a producer that ends in one partition when its pod does, and each of its late scrapes renewed its 100 s. After an outage, a write now shortens the silence only by what it delivers. Limiting that to recovering producers changed nothing, probably because that one had also begun during the outage.

| Fault checker, one run each on a shared machine | Healthy after, s | Violations |
|---|---|---|
| 14 minutes, all senders and witnesses | 129 | 0 |
| 11 minutes, the same with seed 2 | 109 | 0 |
| 12 minutes, `parallel` alone | 102 | 0 |
| 9 minutes, `returning` alone | 8 | 0 |

Those nodes started as e6c0367, and restarted after the outage as 46c8f5a.

## One notion of a fault

The rules above protected a backlog only during a catch-up after a whole outage, and each exception lost samples. Their replacement, and the two rules that it reverses (one extension per silence; one period per scrape), are in [bugs/faults-count-against-senders.md](bugs/faults-count-against-senders.md) and [bugs/slow-backlog-times-out.md](bugs/slow-backlog-times-out.md).
