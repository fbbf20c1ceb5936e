# When a pane closes

## Problem

One number has to serve cases that pull in opposite directions. A live fleet needs a watermark within 30 s of the clock even when most producers stall. A backlog or a history load needs one that waits for the slowest sender, or samples are refused. In both a producer is silent and behind, and only context tells them apart.

All figures are from the scenarios in `internal/watermark/machine_test.go` (simulated time, one round every 250 ms) unless they name `loadgen`.

## Changes to the starting design

| Starting design | Chosen | Why |
|---|---|---|
| A scrape is whole 5 s after it starts to arrive | Also when it is as large as the previous scrape | Two parts can each take 5 s, so a fixed wait closes at up to 10 s, the whole budget (computed, not built). With the count, panes close within 5.0 s with Prometheus's deadline and 0.25 s with prompt senders. Under 0.05% of writes become late |
| The watermark moves by itself after the median stands still for 10 s | Each producer drops out 6 s after its scrape was due | Frontiers spread over one interval, so after a 60% stall the median keeps moving for most of 20 s, and only then would the 10 s start (computed). Oldest watermark: 20.0, 25.0, 25.0 and 25.3 s for stalls of 0.1%, 30%, 60% and 100% |
| 99.9% of producers must stay within 5 minutes during a catch-up | All must stay within the lateness window, with timeouts | 0.1% of 60,000 is 60 refused backlogs. The price: one host that died during a long outage holds the catch-up for 90 s |
| Slow clocks are outvoted | A producer whose timestamps follow the clock for 30 s holds nothing | A vote fails in a fleet of two. A host that is an hour slow delays a new cluster by under a minute and a running one not at all |
| With no traffic the watermark moves at the clock's rate | A cluster that has only history stops 5 minutes past it; one that has been live returns to the clock | At the clock's rate the second half of an import is refused after a 10-minute pause, and a server restarted the next day refuses instant queries for good |
| The coordinator's clock | The median of the nodes' clocks | Using the fastest clock instead fails 68 of 200 simulator seeds with a watermark in the future, which is permanent |

## What failed

- **A fixed timeout for stragglers.** The first version abandoned backlogs 10 minutes after the median became current. After a 2-hour outage that refused 13 of 500 senders that were still catching up at 4 to 6 times the clock. It also refused the backlog of a partition that returned after 20 minutes, because the median elsewhere had been current all along. The timeout now restarts whenever the slowest sender gains a minute on the clock.
- **Holding for the oldest recent write.** Senders can share one producer, so each producer also remembers its oldest write of the last seconds. First any write counted, for 5 to 10 s, and allowed a watermark 9.5 minutes above it. The scenarios passed, but with `loadgen --hosts 1000` the watermark reached the clock 19 s after the load ended. Two causes: the window itself is 25 minutes of event time at that speed, and loadgen's probe writes relative to the watermark, so the two held each other. My first guess, churned producers, was wrong; a log of the holding producer showed it. Now only on-time writes count, for 2 to 4 s, and the watermark stays below them. It reaches the clock about 2 s after the load. As a side effect, late writes in the history scenarios fell from 8%, 11% and 50% to none.
- **A wrong clock among two.** Simulator seed 233 lost one of three nodes, and the lower median became the clock that was 223 s slow. A clock behind the watermark is provably wrong, so the other is used then. Seed 3040 reached the same state after a 20-minute outage, where nothing can tell which clock is right. That remains a documented limit, and the simulator now corrects a slow clock before it demands convergence of two nodes. The review in fault-checker.md narrowed that change to the test.

## A clock that jumps ahead

On a single node the median of the clocks is no protection. With the clock a year ahead, the watermark followed the producers until the first moment without an active one, and then jumped. The next barrier's cutoff hid every sample, and every later one was too late.

| Option | Verdict |
|---|---|
| Never follow a jump | A suspended virtual machine, a corrected slow clock and a long downtime are jumps too |
| Always wait for a sample | A server that is restarted after an hour with no sender would refuse instant queries |
| Wait for a sample after 10 minutes while running, and after 24 hours across a restart | Chosen. 10 minutes is the lateness window, so an accepted jump refuses no sample. 24 hours is a judgment: it covers most downtimes, and a wrong time zone heals within a day |
| Let the watermark go back | Breaks P2, and late tags assume that it does not |

A sender on the same machine confirms a wrong clock, so retention has its own rule. A cap on the cutoff's speed was rejected, because a history load and a shorter `--retention` must move it quickly. Only single steps of over an hour are deferred. Their remainder is stored with the epoch, or a restart would apply it. The field is optional JSON, so the format is unchanged.

## Cost

A report over 60,000 producers takes 2.7 ms (`BenchmarkProgressOf60000Producers`), spread over the leaders, two to four times a second: about 0.01 cores in the whole cluster. An incremental histogram was not worth building.

## Kubelets delayed every pane

A kubelet's three scrape paths are one producer. A small scrape after a large one looked incomplete for 5 s, and the shortest gap predicted scrapes that never came, which were awaited for 6 s. Kubelets are 4% of the producers, so some always did that. A scrape is now also complete when it repeats the size of an earlier one, stale markers do not count toward the expected size, and the next scrape is due after the longest usual gap.

| 1,500 simulated producers and 100 kubelets, every 30 s | Slowest close before | After | Late writes before, after |
|---|---|---|---|
| Delays up to 0.5 s | 6.25 s | 0.5 s | 0, 0 |
| Delays up to 5 s | 9.5 s | 5.0 s | 0, 24 of 72,011 |
