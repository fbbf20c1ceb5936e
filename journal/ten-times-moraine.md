# Ten times Moraine

The target is Moraine's service levels with 300 million series, 15 million samples/s, 40,000 panels
and 8,000 rules on 40 nodes of 8 cores. **It was missed.** The write path held; the panels never
reached a steady state in the time that the machines were available, and the rules ran only in the
attempt that failed first. [cluster-runs.md](cluster-runs.md#ten-times-moraine) has the set-up and
the figures. Each attempt is one run.

## 1. With rules, during the history load: ingest stalled

Nodes reached 20 to 29 GB, were marked dead 99 times, and over 140 replicas moved. One heap of
12.8 GB held 2.4 GB of queued rpc replies, 2.6 GB of lookahead (its budget), and over 4 GB of label
sets and cells of alert rows. The workload has 10 times the per-host rules over 10 times the hosts,
so about 100 times Moraine's active alerts, and all rules of one metric run on one node.

| Fault | Change | Checked by |
|---|---|---|
| The 1 GiB limit on queued replies was per connection | "Bound queued rpc replies per node" | A unit test |
| A new rule's first batch had 7 steps, since batches are sized by active alerts | "Start the catch-up of a new alert rule with one step" | A unit test. It does not help if the first step has no data |

## 2. Without rules: ingest stalled again

We had blamed the rules, wrongly. Within a minute the load was at 0 samples/s, with 39 nodes almost
idle. One leader had fallen behind in creating series, so its partitions refused writes. Every batch
holds some of their series, so all 12,288 requests in flight retried against that node. It resolved
and encoded each share before `Enqueue` refused it: 745,818 refusals, 69% of its CPU. The goroutine
that applies the log needs the memtable's write lock for each new series, and waited each time among
1,800 readers. The queue never drained.

The stall also looked like a settled series count, so the allocator balanced the half-loaded
partitions and moved 331 replicas.

| Change | Result in attempt 3 |
|---|---|
| "Refuse overloaded writes before resolving their series", with at most `GOMAXPROCS` resolving at once | The same node was slow again, and recovered. All series existed after about 35 s |
| "Keep replicas in place while the cluster is busy" | No replica moved in attempts 3 to 5 |

## 3. Writes hold; the panels do not warm up

The history loaded at 45.8 million samples/s, and live writes took 56 cores. Then all 40,000 panels
started at once. Rebuilding them is priced at 9,500 cores. After 3 minutes, in 51 measured seconds,
16% of 111,150 finished queries had timed out, on 234 cores. That understates it, since stopping the
run dropped the queries that were still waiting. None of 6,881 checked answers was wrong.

- In 30 s, reads took 3,678 CPU-s, and the rebuilds that finished account for 302. A node admitted
  the newest waiter first, which works on three nodes ([cold-start.md](cold-start.md)). Here 640
  fan-outs competed for 16 slots on each of 40 nodes, and each needed a slot on all of them.
- Warm-ups had the same order and no timeout. Some were `warming` for over 4 minutes.
- Panels of 8 hours need summaries of 1,984 panes, priced at up to 1,265 CPU-s each although only
  12 minutes held samples.
- The plan had 2,554 flips for 1,126 summaries. Two owners lost all their summaries, probably because
  their own load made them count as slow.

## 4. Only 15 s steps: converging, and stopped too early

The generator restarted with `--other-steps 15s` against the same servers. One shard's timeouts per
10 s stayed between 213 and 348 of about 1,300 queries for 100 s, and then fell steadily to 25, 7.5
minutes after the first panel. We had just stopped the run to deploy the next change, on the
earlier figures. The summaries had expired before the generator could start again.

## 5. Ordered admission, two nodes killed: still warming up

All 40 servers were killed and restarted on their data with "Keep the order of fan-outs on the nodes
that serve them", and were ready within 16 s. The generator ran as in attempt 4. In the 100 measured
seconds, from 140 s after the first panel, 23.6% of the queries missed. Two nodes of one zone were
killed after 60 s of them. Ingest held, and none of 5,389 checked answers was wrong.

| Attempt; interval | CPU-s of reads; in finished rebuilds | CPU-s at warm-up priority; in loaded cells | Flips a minute |
|---|---|---|---|
| 3; 30 s | 3,678; 302 | 3,227; 3,873 (counted when a call ends) | 406 |
| 4; 150 s | 9,664; 5,894 | 15,881; 9,371 | 1,344 |
| 5; 180 s, 38 nodes | 14,201; 10,247 | 16,540; 5,308 | 761 |

**The change showed no gain in timeouts.** More rebuilds finished and less warm-up work was kept, but
the attempts differ in workload and in starting state, so neither is proven to be its effect. It
stays because work without a timeout must not be admitted newest first.

## What is left

- Two thirds of the warm-up CPU in attempt 5 loaded no cells. We did not separate probes, batches
  that outgrew their allowance, and summaries that the planner replaced.
- The owners of the largest metrics are overloaded. One reached 24 GiB, against a median of 12, and was
  reported as slow for half a minute; two others were marked dead for up to 2 s. A slow node loses its
  summaries, which then warm up on the next one. A metric needs several owners.
- A warm-up evaluates every retained pane, including those before the first sample.
- The rules need their own run.
