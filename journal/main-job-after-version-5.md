# The main job after a profile at full size

**Problem.** Small runs had not predicted the full size. A profile at 15,000 hosts had put writes at half of the CPU.

**What the full size showed.** Writes were about a quarter. A tenth of all CPU was `label_replace` on one node, which no small profile had shown. **Wrong guess:** I took it for the storing of one recording rule's steps. It was 53 alerts that each looked up joined labels over the whole fleet.

**Result.** On Kubernetes with 60,000 hosts and seed 6473, 08eb00f takes 4.6 to 5.2 cores, and 3be9870 takes 5.7 and 6.3 in its two settled runs. The table below has each run. The gain against those two is about a fifth. The repeated p99 and the write p99 fell by more than half, and anonymous memory by a fifth. The changes were not timed one by one at this size.

**Limits of the method.** The warm-up was 120 s and the measured time 60 s, against 180 and 100 s [before](main-job-after-version-4.md), so the two tables do not compare. Sixty seconds hold only four panes, and few merges of blocks. Misses in the cold start are not shown to be fewer.

**What remains,** from a profile of 8f97ccb at 5.3 cores on a busy machine, of 316 CPU-seconds: operators in partitions 84, applying writes 31, receiving them and resolving their series 37, writing blocks 19, collection and allocation 33. No single function has over 4%. In the cold start, moving the cells of pods between nodes takes about a third of the CPU.

## The runs

Three nodes of 8 cores and `panedb loadgen --workload kubernetes --hosts 60000 --history 15m --bulk-history --warmup 120s --duration 60s` share one 32-core AMD EPYC virtual machine, with the workload's rules on the server. The builds ran alternately, three times each. In its first run, 3be9870 was still overloaded by its cold start when the measurement began. No answer was wrong.

| Measure | 3be9870 | 08eb00f |
|---|---|---|
| Cores | 10.99; 5.68; 6.31 | 4.71; 5.18; 4.62 |
| Missed queries | 462; 0; 0 | 0; 0; 0 |
| Anonymous bytes per series copy | 652; 525; 512 | 416; 439; 403 |
| Repeated panels, worst class, p99, ms | 30,011; 40; 70 | 20; 18; 17 |
| First-seen panels, worst class, p99, s | 30.0; 1.1; 0.4 | 0.3; 0.8; 0.7 |
| Write p99, ms | 947; 118; 164 | 64; 70; 61 |
| Misses in the cold start | 1,001; 78; 1 | 21; 54; 180 |
| Recovery from the cold start, s | None within 180 | 89; 108; 82 |
| History, thousand samples per CPU-second | 532; 532; 582 | 620; 640; 614 |
