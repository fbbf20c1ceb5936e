# A plan that is right at once and then stays

## Problem

A cold start of full Moraine made 2,726 flips in 26 minutes, and under half of its warm-up CPU went to
summaries that stayed. At ten times the size, the owners of the hot metrics were overloaded. The
largest summaries had no second owner.

**The slice** below is three nodes on 4 shared cores, with 6,000 hosts, one copy and all 4,000 panels.
Each run is single, at load averages of 30 to 60, and later builds also had faster warm-ups and scans.
**The simulation** is `BenchmarkMoraine`: the planner alone, with the load generator's dashboards,
true sizes, and CPU times from formulas of its own. It shows how the planner behaves, not what a plan
costs.

## Owners

Bytes were the only measure of an owner, and a metric was never split. Load now counts reads, merges
and memory, and a metric is split between windows past a limit. A slow node lost everything, which
overloaded the next one; it now sheds 40% at a time and keeps its running warm-ups. Only unit tests
cover this: three nodes stay under the limit (0.14 to 0.31 of 0.8 cores at full size).

## One evaluation for all owners

A profile of the slice had two thirds of a pane close in the scan. Each owner's request scanned again,
and second owners had put the largest metric on all three nodes.

| Option | Outcome |
|---|---|
| The first owner forwards its delta to the second | Not built. It does nothing for a split metric, and needs a protocol for a second owner that is behind |
| A node waits for all owners' requests and evaluates their union | Built ("Join the owners' advances into one evaluation per node"). Pane closes and corrections on the slice went from about 0.5 to 0.25 cores |

At full size, summaries of 8 million series and 1,440 groups then measured 0.028 to 0.029 cores with
two owners, and 0.025 to 0.031 with one. So second owners are now limited by memory alone. With 2,000
hosts and three copies, killing the busiest owner, which was the coordinator, missed no query: the
5 s p99 was 2.2 s during the elections, then 173 ms, then 20 ms. Its return missed none either. That
cluster had spare CPU, which a full one has not.

## The first plan

The first reads got summaries of their own before any probe had sized a shared one. Probes ran 16 at
a time with pauses of 4 s, so a union of groupings took minutes to appear.

| Change | Evidence |
|---|---|
| Discovery, larger and unpaused probes, the scan priced once per metric | Slice: 2,316 flips after 220 s before, 1,080 after 235 s, for about 1,000 copies. Warm-up CPU 387 and 90 s, partly from faster warm-ups |
| Wide summaries enter after 8 s | Simulation: the last slow read comes 11 to 14 s sooner, but the plan was 7.6% and 7.1% over the bound in place of 6.1% and 4.0% |
| A read that is not probed gets a provisional candidate from its counted series | Without one, the wide summary was its only option. With it, early entry costs nothing: 3.8% and 4.0%, against 3.9% and 4.1% |
| No extra price for newcomers during a backlog (removed) | It gave a plan 10% over the bound, and 343 flips six minutes later |
| 15 minutes in place of 5 to repay an expensive warm-up | Full size: 5.3% over the bound in place of 13.2%, for 655 warm-up seconds in place of 646 |

## Staying

Wider margins had been tried, and froze bad plans ([placement-costs.md](placement-costs.md)). The
rule is now about causes: a new demand may add a summary, a summary without readers leaves, and
anything else must save 1% by itself or 2.5% for six minutes. That alone gave 417 flips in the
simulation when measured times tripled, because the fixed prices did not. Scaling them by the measured
slowdown gave none with ample memory. Under a tight budget 118 remained: a maintained read is never
rebuilt again, so its price stayed while the others tripled. Storing measurements divided by the
slowdown, and keeping rules out of the calibration of panels, removed those.

| Simulation: before ("Spread summaries over all owners of a large cluster"), after | Summaries | Flips in 5 minutes of cold start | Warm-up CPU kept | Flips in 10 minutes in which times triple and recover | Flips in 15 minutes of 2% new panels a minute | Over the bound |
|---|---|---|---|---|---|---|
| Full size | 2,439, 699 | 3,989, 699 | 82%, 100% | 124, 0 | 1,638, 572 | 13.8%, 4.3% |
| Another query seed | 2,131, 730 | 3,573, 734 | 77%, 100% | 97, 0 | 1,532, 648 | 8.6%, 3.7% |
| 1,000 nodes | 2,104, 826 | 5,762, 862 | 41%, 100% | 4,388, 0 | 5,097, 582 | 8.1%, 7.2% |
| Ten times | 17,678, 3,146 | 28,132, 3,356 | 92%, 100% | 628, 0 | 10,789, 3,937 | 2.7%, 2.1% |
| 6,000 hosts, 18% of maintain-all's memory | 622, 347 | 3,308, 563 | 59%, 87% | 397, 0 | 844, 410 | 1.3%, 4.2% |

The simulation multiplies rebuild times by 5 during a cold start, as a full-size run had shown. The
new planner was developed against it, which favors it.

## What full size showed

- **The lag of the watermark was part of the demand.** A range query is cut at the watermark, so after
  a restart the same panel needed 200, then 232, then 248 panes, and its summary was replaced each
  time: 5,386 flips in five minutes. Usage now counts the requested range. I also blamed this for 40
  partly rebuilt reads a second, wrongly: those came from a retention shorter than the panels.
- **Rules that catch up read several steps,** and were taken for panels.
- **Overloaded rebuilds stayed in the prices.** Rebuilding everything was priced at 1,039 cores in place
  of about 250, and the plan took 4.1 GB, 33% over its bound. Those times are now ignored. My first
  three attempts changed nothing in the simulation: the rebuilds of the first second, before the burst
  is recognized, were then the only measurements, and set the whole scale. Rules then needed a formula
  of their own, or they justified summaries of 36,000 groups. The result was not run at full size
  before this was written.

## Review of the solver

I read it for termination, the budget and the validity of the bound, and found no fault. `shrink` would
not end on a NaN price, which no formula can produce. The bound ignores warm-ups, so a plan that spares
them is some percent above it even with ample memory.

## Not solved

- A new panel that no shared summary covers still costs one flip, and its end another. At 2% new panels
  a minute that is about 35 flips a minute. Covering all per-service panels by handler would take 180 MB
  for each window.
- Most summaries take under 1 ms a pane, and equal ones differ by a factor of two. Trimming outliers
  and a term for the shards raised the share within 25% from 35% to between 56% and 70%, not to 90%.
- Under a tight budget the formulas choose the first plan, and measurements revise it: 432 more flips in
  the first four minutes, then none in eleven.
- With 25 other templates (joins, subqueries, `without`, sketches), `--query-seed 7` and 2,000 hosts, the
  cold start missed no query and ended 4.3% over the bound, but took 741 flips in 145 s for about 390
  summaries. Most came after the warm-ups, and cost 4 more CPU-seconds.
